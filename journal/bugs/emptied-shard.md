# emptied-shard: a shard whose three trackers return from a lost history waits for an operator

Status: fixed

Found by a model [testing the founding](../testing-founding-and-upgrade.md). Each such tracker deletes its replicas, and a group with a discard marker is never created again. So the shard had no leader until `node recover`.

**Why the holdings cannot be kept.** They belong to a history that the control group has lost, in which the same title ids may name other content. Sources report their holdings again.

**Fix.** The control leader forces the start once every member has reported for 32 s, each host with an empty replica, and no other member with any.

**A wrong guess.** I had left that to the operator, because a rolled-back layout may omit a running replica. But on a member, that replica is reported, and a silent member prevents the start. On any other tracker it is of the lost history, and is deleted at its first contact with the control leader.

**Cost.** A shard whose three replicas all fail their checksums also starts empty. Their files stay in `groups/ID.corrupt`. Only the logs tell of that loss: the control leader warns that the shard starts empty, and `status` is ready afterwards.
The first version waited only 15 s, so a source could be assigned more than its slots until the lost leases had expired.

**Tests.** `AutomaticRecoveryTest.shardWhoseReplicasWereAllDiscardedStartsAgain` and `VoterPlannerTest.shardIsStartedAgainOnlyIfNoMemberCanHaveItsData`.
