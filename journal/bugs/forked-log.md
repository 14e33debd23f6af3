# forked-log: a returning replica keeps the log of a lost history

Status: fixed

Found by a model testing on real processes. Two voters were rolled back to disks on which the third was fenced. When the third later led, the writes since the rollback vanished.

**Cause.** Only its copy was set aside. Both histories had used the same terms and indexes, so Raft accepted its log.

**Fix.** It [rebuilds all its replicas](../explicit-founding.md#copies-that-are-ahead-of-a-rolled-back-group), and compares its copy before it starts any.

**Test.** `restore/returning_replica_keeps_lost_log.py`, in both variants.
