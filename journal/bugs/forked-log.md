# forked-log: a returning replica keeps the log of a lost history

Status: open

Found by a model testing on real processes. Two voters were rolled back to disks on which the third was fenced. When the third later led, the writes since the rollback vanished.

**Cause.** Only its copy was set aside. Both histories had used the same terms and indexes, so Raft accepted its log.

**First fix.** It [rebuilds all its replicas](../explicit-founding.md#copies-that-are-ahead-of-a-rolled-back-group), and compares its copy before it starts any. It still won if it met the voters while they had no leader, or had only been cut off.

**A wrong guess.** I wrote that no design could help, since one side's writes must go. But the sides are not equal. The third's writes were lost with two disks, which no promise covers. The writes since the rollback were acknowledged with no disk lost afterwards.

**Second fix.** `LostHistoryFilter` ignores the log of a node that the members no longer name, in surveys and in votes, if both of these hold:

- No change of members can have committed: all members report the same members, or enough recovered ones do to meet every quorum. With at most one old disk, such a node then has no committed entry that they lack, so a false alarm loses nothing. `model/fencing.pml` checks this.
- Its log does not provably extend theirs. So if the voters have written nothing since the rollback, they still take its entries.

The leader later finds the fork, and the replica is rebuilt. That check had a gap: it compared only the last 64 entries, and missed a fork behind entries of other terms. It now goes back to where Raft would join the logs.

**In `node recover`.** A forced recovery made every running host a member, and took the copy with the highest revision. It now discards a replica whose log contradicts that of a survivor which does not name it.
`ControlRecovery.chooseSource` leaves out the copies of that history.

**Cost.** A vote for a node outside the local members needs one more round trip, or 2 s once if a member is silent.

**Tests.** `ForkedLogTest`, `restore/returning_replica_keeps_lost_log.py` and `restore/lost_history_wins_election.py`, each in both variants.

**What remains open.** If one of the two rolled-back voters is then lost too, and no index since the fork has the same term on the other and the third, the third can still win a forced recovery.
The voter's log then looks like an old disk with uncommitted entries, beside a third replica that has the acknowledged ones. That takes two lost disks instead of three, so the third is preferred.
A fix is left to try. Every leader of two voters needs both votes, so neither's entries are replaced, and another term at any common index already shows the fork. That fails if the logs share no index, or after an unfinished forced recovery.
For the control group, the losing side is saved in `diverged-ID` and named by `status`. `ForkedLogTest.valuesOfOtherTermsSinceARollbackOutlastAForcedRecovery` is the expected failure.
