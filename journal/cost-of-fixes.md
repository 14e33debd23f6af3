# What the bug fixes cost in tracker CPU

The fixes added checks to every exchange: passes for holdings, bounds on state and log, evidence for reports, and a bounded influence of each viewer on the overload estimate.

`tools/benchmark-trackers 0.1 40 40` ran `steady` with 200,000 viewers on real trackers, on an otherwise idle VM with 32 AMD EPYC vCPUs. The two commits alternated, three runs each.

| Commit | Busy tracker cores | Of those, serving threads | List p99 | Violations |
|---|---|---|---|---|
| ec8b68cd | 3.52, 3.32, 3.95 | 0.57, 0.55, 0.65 | 29, 28, 32 ms | 0 |
| 4a97d165 | 3.48, 3.38, 4.09 | 0.56, 0.54, 0.66 | 30, 36, 28 ms | 0 |

Neighboring runs differ by -1%, 2% and 3%, and runs of one commit by up to 21%, so no cost was resolved. The runs were short, and a tenth of the CPU was still the JIT compiler's. They compare the commits, and are no guide to sizing.

The same comparison with later fixes, on a quieter host, did resolve a cost:

| Commit | Busy tracker cores | Of those, serving threads | List p99 | Violations |
|---|---|---|---|---|
| ec8b68cd | 3.40, 3.43, 3.38 | 0.56, 0.57, 0.55 | 29, 28, 32 ms | 0 |
| 9f7b490e | 3.53, 3.55, 3.68 | 0.58, 0.57, 0.59 | 30, 27, 28 ms | 0 |

The medians differ by 4%, or 0.14 cores. The JIT compiler accounts for 0.06 of those, and the serving threads for 0.02.
