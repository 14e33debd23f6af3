# pinned-split-merged: the balancer undid an operator's split

Status: fixed

Found by a model testing the trackers. Twenty seconds after one shard of a premiere's split became busy, both partitions were on the other shard. The balancer of 92c502a9 moved only whole titles.

**Cause.** A partition could move to a shard that had another of the same title. Partitions on one shard then move only together.

**Fix.** No move has such a target, whether the split is pinned or not. A busy shard passes on its other titles instead.

**Tests.** `ShardBalancerTest.moveNeverPutsTwoPartitionsOfATitleOnOneShard` and `core/balancer_merges_pinned_split`.
