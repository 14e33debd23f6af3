# slow-retransmission: a lost heartbeat reaches its leader only after 1.8 s

Status: open

Found by a model [restoring a check](../restored-checks.md). In 92c502a9 it took 0.3 s.

**Cause.** A client waits 0.8 s before it asks the successor, and up to 1 s more when that names the silent leader. It cannot tell a loss from a late reply, and earlier copies [multiplied the load](../late-trackers.md) of a late leader.
A viewer without a source keeps its short timeout. Nothing else was tried.

**Test.** `SparseScheduleTest.lostHeartbeatReachesTheLeaderThroughItsSuccessorWithinASecond` is an expected failure. The case beside it bounds today's time.
