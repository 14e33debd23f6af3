# K18: overload control was not tried against real CPU saturation

Status: open

Known from the benchmarks, whose CPU rows are of `sim`. A model testing under load then tried it, and overload control failed: [load-3](load-3.md) has the figures and three failed attempts, which apply to both.

**Test.** `OverloadTest.membersAtElevenTimesTheCpuDisplaceNoServer` is an expected failure: servers are never paced, yet they expire. It runs in `sim`, since the collapse of real processes depends on the machine's scheduler.
