# answers-4: following stopped while the control leader reached a minority

Status: fixed

Found by a model testing maps and operator commands. Of five trackers, the control leader reached one other admin listener, and the other four reached each other. No version appeared in 95 s, and `status` exited with 0.

**Cause.** The fix of [alto-15](alto-15.md) tested for no reachable peer, which is a minority only with three trackers.

**Fix.** It tests for a minority. That alone would take the leaderships from a healthy survivor when most trackers are dead, so a majority must also answer on the replication port.

**Test.** `MapReplicationTest.trackerThatReachesAMinorityReportsThatIfAMajorityRuns` failed before the fix.
