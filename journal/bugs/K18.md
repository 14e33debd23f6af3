# K18: overload control was not tried against real CPU saturation

Status: fixed

Known from the benchmarks, whose CPU rows are of `sim`. A model testing under load then tried it, and overload control failed: [load-3](load-3.md) has the figures and three failed attempts, which apply to both.

**Fix.** Servers are never paced, yet they expired, because a saturated thread discarded their datagrams like any others. They now get every second turn. [Real saturation](../overload.md) has a system test, `load/overload_on_whole_cores_keeps_goodput`.

**Test.** `OverloadTest.membersAtElevenTimesTheCpuDisplaceNoServer` was an expected failure.
