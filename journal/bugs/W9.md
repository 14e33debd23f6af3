# W9: tests of real processes fail now and then under contention

Status: open

From the journal's own runs; [intermittent-tests.md](../intermittent-tests.md) has the counts.

**Fixed: `MultiHostBytesTest`.** Its hosts had to be ready 40 s after their launch. In bytes mode, hosts now postpone the start until all are ready (`StartBarrier`). The test asks for a start time that has passed, so it always needs that.

**Open: `ClusterCrashTest`.** Its last phase has 29 s, which include the start of three JVMs, so it can lack audits when other processes take the CPUs. A phase that begins with the trackers' return would change
the fault test's timing, and hide a slow recovery. The failure of the router pairs was not isolated.

Hosts thus have 120 s to get ready, where they had 40; no assertion changed. No expected failure exists, because an intermittent test cannot be one.
