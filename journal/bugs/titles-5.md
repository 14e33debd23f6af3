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
Trackers of earlier releases neither send nor check them.

**Leads, neither reproduced nor fixed.** A model testing this fix found them by reading, too late for a change:

- A member keeps 64 incarnations for each node. A replacement that restarts that often, as on a disk that is full for minutes, evicts the frozen host's entry, which is then admitted again.
- A failed write of the file is repeated only at the next change.
- An append that was admitted just before a survey can be stored after its answer.

**Tests.** Both cases of `RecoveryTest.replacedReplicaThatStillRunsFormsNoQuorum` fail if nothing is superseded. The reproduction passes.
