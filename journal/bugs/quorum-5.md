# quorum-5: shards added after a recovery keep one replica

Status: fixed

**Found** by a model testing membership. After `node recover` had left one tracker, `shard grow` added shards that still had one replica when three more trackers had joined. `node remove` of the survivor did not end.

**Cause.** An added shard had as many founders as the cluster had members, and a group with one founder never changes its members.

**Fix.** Unless the cluster was founded with one tracker, the growth is refused until two run, as it already was beside a dead tracker. Shards that an earlier release added in this way are not repaired.

**Test.** `ShardAdditionTest.onlyClusterWithOneFounderAddsShardsWithOneReplica` fails without the minimum. The reproduction passes (1 run).
