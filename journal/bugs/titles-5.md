# titles-5: a replaced tracker that resumes forms a second quorum

Status: fixed

**Found** by a model testing titles under faults. Tracker 3's host froze, and node 3 was started with an empty disk elsewhere. The old host resumed during the partition {1, old 3}, {2, new 3}.
Both sides acknowledged writes and gave out title id 2, and their tables still differed after the partition.

**Cause.** A member was only its node id. The recovery rule assumes that the earlier process has ended.

**Fix.** Each start of a replica is a random incarnation, which its Raft messages carry. Its survey, which every voter must answer before it takes part, makes them refuse the node's other incarnations (`IncarnationGuard`).
Members store those, and one with an empty disk learns them from its own survey. A refused replica that the node's address leads to is restarted, so a late survey of a dead process cannot shut out a live one.

**Rejected.** Superseding at the first connection would let a [mistaken second process](duplicate-node-id.md) disable a healthy tracker. Accepting only the latest surveyor would shut out a leader that restarted while this member was fenced.

My first version kept the incarnations only in memory, so a restart of all others admitted both processes again.

**Cost and limits.** 10 bytes in each Raft message, and one file write for each group at another member's restart. The survey does not wait for that write, so a power loss of all members just then loses it.
Waiting for it would let one hung disk stop a group whose other follower restarts.

**Three gaps** that a model testing this fix found by reading. None was shown on real trackers.

- A member kept 64 incarnations for each node, so a replica that restarted that often, as on a full disk, evicted the frozen host's entry. A process now numbers its incarnations consecutively, and takes one entry (`IncarnationGuardTest`).
  64 restarts of the whole process still evicted it.
- A failed write of the file was repeated only at the next change. Now it is every 2 s (`RecoveryTest.failedWriteOfIncarnationsIsRepeated`).
- An append that was admitted just before a survey could be stored after its answer, and acknowledged. The sender is now checked again before the response. `RecoveryTest.appendThatIsStoredAfterItsSenderWasReplacedIsNotAcknowledged` forces that order, and fails without the second check.

**Two more gaps**, which both gave a second quorum.

- The limit of 64 is gone. An entry takes 13 bytes, so a crash every 10 s for a week adds 0.8 MB to a group's file and survey. A counter for each node would stay small, but an emptied disk has no counter, and dc6fd203 could not take part.
  `IncarnationGuardTest.restartsOfTheReplacementsProcessEvictNoIncarnation` fails with the limit.
- A fenced member misses the replacement's survey, and surveys nobody when it becomes a voter again, so it still accepted the old process. The leader now sends its entries to the members before and after each change.
  `RecoveryTest.voterThatWasFencedDuringAReplacementRefusesTheReplacedReplica` commits an entry with the replaced replica without that.

**Tests.** Both cases of `RecoveryTest.replacedReplicaThatStillRunsFormsNoQuorum` fail if nothing is superseded. The reproduction passes.

**The last gap: a power loss before the write.** A restarted replica now takes part only once one other member has stored its earlier incarnations as superseded. One suffices, since a member that restarts surveys all others, so one hung disk still stops nothing.
That rule alone failed in `model/incarnations.pml`: a member could restart and survey the other just before that one stored. So the replica then sends the entries to all members again.
A restart costs one more file sync and two round trips. Members of earlier releases count as having stored.
`RecoveryTest.restartedReplicaTakesPartOnlyOnceOneMemberHasStoredThat` covers the wait. No test cuts the power in that window.
