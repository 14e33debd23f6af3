# forked-log: a returning replica keeps the log of a lost history

Status: open

Found by a model testing on real processes. Two voters were rolled back to disks on which the third was fenced. When the third later led, the writes since the rollback vanished.

**Cause.** Only its copy was set aside. Both histories had used the same terms and indexes, so Raft accepted its log.

**Fix.** It [rebuilds all its replicas](../explicit-founding.md#copies-that-are-ahead-of-a-rolled-back-group), and compares its copy before it starts any.

**What no design can fix.** Without a leader, the returning tracker and the others each have acknowledged writes that the other side lacks, and only one log can go on. Preferring the majority would only change which writes are set aside, and waiting for the operator would stop withdrawals.
So the side that loses is saved in `diverged-ID` and named by `status`, and followers report its title writes.

**Test.** `restore/returning_replica_keeps_lost_log.py`, in both variants.

**What remains open.** The same holds for a tracker that was only cut off, and in `node recover`, which takes the copy with the highest revision. Two rolled-back voters have the files and messages of two that have restarted, and must accept writes without a fenced third. From then on both histories have acknowledged writes, possibly to one key, and any rule drops one side's.
A lost `peers off` now returns through the followers ([lost-policy](lost-policy.md)). `ForkedLogTest.valuesSinceARollbackOutlastTheElectionOfAReturningReplica` is the expected failure.
