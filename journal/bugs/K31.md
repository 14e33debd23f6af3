# K31: `mass-return` misses the gate, and a full-size simulation filled its heap

Status: open

From the journal's own runs.

**The heap: fixed.** `peak` at 2M held 73M `UplinkCensus.Uplink` objects. Each census was evaluated in a `ForkJoinTask`, whose result was kept for the report, and such a task keeps its lambda, and with it the census. A `CompletableFuture` drops it. `TaskRunnerTest` fails without that. The run at 2M was not repeated.

**The gate: open.** With 4,000 viewers in `sim`, the server share returned to the reference's level about 20 s after the partition. The worst rise, 9 points, was in a window with 15 viewers online, just after the crash that both runs have. Windows with all viewers online still differed by up to 4 points, before and after the crash. At that size two runs differ by chance, so this does not explain the 4 points at the larger size.

**Not done.** Leaving windows with few viewers out of the gate would make the check weaker, and would not have met it.

**No test shows it.** A world of 500 viewers was tried as an expected failure, and removed: it missed the gate by 50 points, by chance alone. A size at which chance is below 2 points takes too long for the tests.
