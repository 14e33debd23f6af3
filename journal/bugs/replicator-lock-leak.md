# replicator-lock-leak: a leader that cannot read its log never restarts

Status: fixed

**Found** from a lead that JRaft had fixed a lock leak after 1.4.1. I could not retrieve that change, so I read 1.4.1 for locks that an exception leaves held; it may not be the same leak.

**How it showed.** With one follower down, I overwrote the leader's log. The replica was quarantined, but had not stopped after 30 s. In a tracker, the thread that stops it also applies the layout and the policy.

**Cause.** A probe reads the term of an earlier entry. After a failed read, `Replicator.fillCommonFields` throws before the `try` that releases the replicator's lock. Stepping down needs that lock.

**Fix.** The failed read calls our failure handler on the same thread. That now destroys the replicator whose lock the thread holds, which releases it.
Forcing the release at the stop would be too late, since only the holder can unlock. Returning a placeholder entry could send it to a follower.

**Cost.** Two more private members of JRaft.

**Test.** `DiskFaultTest.leaderThatCannotReadItsLogCanRestart` timed out before the fix, with that exception in its log.
