# quorum-5: shards added after a recovery keep one replica

Status: fixed

**Found** by a model testing membership. After `node recover` had left one tracker, `shard grow` added shards that still had one replica when three more trackers had joined. `node remove` of the survivor did not end.

**Cause.** An added shard had as many founders as the cluster had members, and a group with one founder never changes its members.

**Fix.** Unless the cluster was founded with one tracker, the growth is refused until two run, as it already was beside a dead tracker. 

**Test.** `ShardAdditionTest.onlyClusterWithOneFounderAddsShardsWithOneReplica` fails without the minimum. The reproduction passes (1 run).

**Repair of stored clusters.** A shard with one founder, in a cluster that was founded with several, now starts as an ordinary member, and the planner gives it three replicas.
That makes it a sole survivor ([K3](K3.md)), which would need an operator at the upgrade's restart. Instead its tracker reads the layout from the control quorum, and the replica leads once every host there has answered.

| Rejected | Why |
|---|---|
| Lift only the ban on changing members | The founder's empty or old disk would lead beside the later members |
| Clear the founders in the layout | An old disk has the old layout too. The control group's founders are the same in both |
| Let the control leader force the start | During an upgrade that leader may run dc6fd203 |

`LoneFounderTest` covers the plan, the unattended start, the growth and the old disk.
