# members-3: one failed link blocks `node remove`

Status: fixed

**Found** by a model testing the membership fixes. With the control leader cut from one shard leader, the removal of a third tracker had not ended after 90 s.

**Cause.** The controller learns of leaders only from their own reports, and moves no replica of a group without one.

**Fix.** The control group moves to a replica that reaches more members, and a move whose target has no contact is abandoned after 20 s. The first alone was not enough; see [control-6](control-6.md). If no control replica reaches more, the control leader asks a follower of each affected shard to relay a transfer to itself. The unreached member then leads nothing, and is fenced like a dead one.

**Tests.** `LeaderReachabilityTest` and `ReplicaPlannerTest.targetWithoutContactIsAbandonedSooner` fail without their rules. The reproduction passes in 2 of 2 runs.
With six processes and a shard's leader cut from all three control replicas, a removal took 15 s with the relay, and had not ended after 90 s without it (one run each). No test in the project sends the relayed request.
