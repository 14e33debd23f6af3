# K3: a forced recovery replaces a newer copy, and a sole survivor's old disk leads

Status: fixed

**Found** by a model reading the journal. It has two parts.

**Fixed: an unreachable newer copy.** The recovery took the best copy among the trackers that answered. Now every member must answer or be named as lost.
`MembershipFaultTest.recoveryNeedsEveryCopyThatIsNotLostAndRaisesMapVersion` fails without the check. It costs the operator one more id for a tracker that is down.

**First attempt: a disk copy from a time with one member.** After a recovery from one survivor, its log names only itself. If that copy was restored after the group had grown, it led at once, beside the real leader.
JRaft elects a sole member inside `init`, without any request that the recovery gate could stop. Now the vote file reports such a vote as failed until the replica has recovered, and a sole survivor
waits 10 election timeouts before its survey, in which later members call it. Its election timer is suspended meanwhile, since each refused election raises the term.
`RecoveryTest.oldDiskOfSoleSurvivorFollowsLaterMembers` failed before. A sole survivor's restart takes 5 s longer.

**What that left.** If the restored replica was also cut off for those 5 s, it still led. It sees exactly what a sole survivor sees at a plain restart.
Asking the other trackers does not help: those in its old layout may all have been lost.

A second review, by reading only, looked for a way to make that lead harmless or to detect it. It built none of these:

| Option | Why not |
|---|---|
| Refuse operators' writes after a sole survivor's restart | A plain restart would need an operator too, and the shards would still acknowledge holdings |
| Start an epoch at each such restart, so that title ids differ | The higher epoch would make the old table replace the current one |
| Let servers report a later revision | They may be behind the same partition |
| Detect it on contact: quarantine a sole leader that a non-member calls as leader | A tracker that the recovery named as lost calls in the same way. It needs an id for each recovery in Raft messages, and the writes are already acknowledged |

**Fix.** The two cases cannot be told apart, so neither leads. `RecoveryRule` gives no bounds to a replica that the best log names as the only member, until someone vouches for the set of hosts.
A forced recovery does, for that run of the replica. The 5 s delay is gone. `status` names the command, and a replica that later members call still follows them unattended.
I had rejected this because it turns a restart into an outage. But a group has one replica only between a recovery and the next added tracker, when an operator is at work anyway.

Repeating the command with no lost ids did not raise the map version, although the disk may be old. Every forced recovery of the control group now does.

**The exemption.** A group that was created with one member still restarts alone. It never changes its members, so no second leader can exist. That left two holes:

- Other trackers could join a cluster founded with one, and hold later copies of the control table, while the founder's old disk led alone. They are now refused (`SingleFounderTest`). A cluster that has such members keeps them, and has no more durability than one tracker.
- The repair of [quorum-5](quorum-5.md) lets such a shard gain members, so that shard is not exempt.

**Tests.** `RecoveryTest.oldDiskOfSoleSurvivorDoesNotLeadWhileCutOff` and `restartedSoleSurvivorLeadsOnlyAfterAnotherForcedRecovery`, which replaces the test of an unattended restart.
`MembershipFaultTest.restartedSoleSurvivorNamesTheCommandThatStartsIt` runs the commands on real trackers. The models always keep two voters, so their rules are unchanged.
