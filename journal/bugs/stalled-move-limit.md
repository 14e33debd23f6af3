# stalled-move-limit: two groups without a quorum stop the repair of all others

Status: fixed

Found by a model [testing the tracker's core](../testing-core-0.5.md). One of five trackers died, and a second one died during the rebuild. The two groups that were moving lost their quorum.
The groups that still had a leader, the control group among them, kept two voters for the rest of the test, beside three healthy trackers. One more death would stop them too.

**Cause.** `ReplicaPlanner.startChange` allows two changing groups, and counts those without a leader. Only a leader can finish or abandon a change. By the code, `node remove` and `node drain` wait for the same limit.

**Fix.** Only changing groups that have a leader count toward the limit. If stalled ones regain theirs, more than two moves can run for a while. `ReplicaPlannerTest.changesWithoutALeaderDoNotStopOtherRepairs` shows it in CI.

**Test.** `control/stalled_moves_block_repairs`.
