# quorum-6: a failed link to the only target blocks `node remove`

Status: fixed

**Found** by a model testing membership. With 4 trackers and a shard's leader cut from the only tracker that could take a replica, a removal had not ended after 130 s.

**Cause.** Only a leader can add a replica, and [members-3](members-3.md) considered only the control leader's links.

**Fix.** While a group changes, its leadership goes to a replica that reaches the target, by the reports of [quorum-2](quorum-2.md). Afterwards it is balanced as usual, so the cluster stays degraded until the link is repaired.

**Test.** `LinkProbeTest.changingGroupIsLedByReplicaThatReachesTarget` fails if the planners ignore the report. The reproduction ends in 8 s (1 run).
