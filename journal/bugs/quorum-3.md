# quorum-3: a disk that stalls at every write is never rebuilt

Status: fixed

**Found** by a model testing membership. Each sync of one tracker took 15 s. It was fenced and made a voter again every 32 s, and the cluster was "ready" in 44 of 138 samples.

**Cause.** Any completed write cleared `DiskProbe`'s failure, however late, and so restarted the replacement timeout.

**Fix.** Only a write that ends within 10 s clears it.

**Cost.** A tracker is ready 2 s later after a hang.

**Test.** `DiskProbeTest.lateWriteIsReportedUntilOneIsTimely` fails without the fix. `writeInProgressIsReportedAfterTimeout` now blocks its write, since a completed one would satisfy it. The reproduction rebuilds after 74 s (1 run, with a timeout of 60 s).
