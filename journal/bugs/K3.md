# K3: a forced recovery replaces a newer copy, and a sole survivor's old disk leads

Status: open

**Found** by a model reading the journal. It has two parts.

**Fixed: an unreachable newer copy.** The recovery took the best copy among the trackers that answered. Now every member must answer or be named as lost.
`MembershipFaultTest.recoveryNeedsEveryCopyThatIsNotLostAndRaisesMapVersion` fails without the check. It costs the operator one more id for a tracker that is down.

**Partly fixed: a disk copy from a time with one member.** After a recovery from one survivor, its log names only itself. If that copy was restored after the group had grown, it led at once, beside the real leader.
JRaft elects a sole member inside `init`, without any request that the recovery gate could stop. Now the vote file reports such a vote as failed until the replica has recovered, and a sole survivor
waits 10 election timeouts before its survey, in which later members call it. Its election timer is suspended meanwhile, since each refused election raises the term.
`RecoveryTest.oldDiskOfSoleSurvivorFollowsLaterMembers` failed before. A sole survivor's restart takes 5 s longer.

**Open.** If the restored replica is also cut off for those 5 s, it still leads. It then sees exactly what a sole survivor sees at a plain restart. Requiring `node recover` after each such restart would close this,
but would turn an ordinary restart into an outage. Asking the other trackers does not help either: those in its old layout may all have been lost.
A merge as in [control-1](control-1.md) is impossible, since both sides continue from the same title id. `RecoveryTest.oldDiskOfSoleSurvivorDoesNotLeadWhileCutOff` is the expected failure.

A second review, by reading only, looked for a way to make that lead harmless or to detect it. It built none of these:

| Option | Why not |
|---|---|
| Refuse operators' writes after a sole survivor's restart | A plain restart would need an operator too, and the shards would still acknowledge holdings |
| Start an epoch at each such restart, so that title ids differ | The higher epoch would make the old table replace the current one |
| Let servers report a later revision | They may be behind the same partition |
| Detect it on contact: quarantine a sole leader that a non-member calls as leader | A tracker that the recovery named as lost calls in the same way. It needs an id for each recovery in Raft messages, and the writes are already acknowledged |
