# W9: tests of real processes fail now and then under contention

Status: open

From the journal's own runs; [intermittent-tests.md](../intermittent-tests.md) has the counts.

`MultiHostBytesTest` and `ClusterCrashTest` give JVMs a fixed time to start, 40 s and 29 s, so they fail when other processes take their CPUs. A fix needs a start time that the hosts agree on once they are ready, and phases that begin with the trackers' return. Neither was built. The failure of the router pairs was not isolated.

No limit was raised. No expected failure exists, because an intermittent test cannot be one.
