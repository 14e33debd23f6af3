# K18: overload control was not tried against real CPU saturation

Status: open

Known from the benchmarks, whose CPU rows are of `sim`. A model testing under load then tried it: see [load-3](load-3.md), which has the figures and the test.
