# missed-growth: a tracker that was down during `shard grow` refuses the cluster's shard count

Status: fixed

Found by a model [testing the tracker's core](../testing-core-0.5.md). The cluster grew from 2 to 3 shards while one tracker was down, and the operator raised `shard_count` in every configuration.
That tracker then exited at its start: "shard_count is 3, but the cluster in ... has 2 shards; omit the key, or use `sowatch shard grow`". By the code, an old copy of a disk has the same effect.

**Cause.** `Tracker.readShardCount` compares the key with the stored copy of the layout, which may be out of date, before any other tracker is asked.

**Fix.** A count above the stored one is refused only in a cluster of one founder, whose copy no other tracker can be ahead of. Otherwise the tracker starts, and `status` warns if the current layout contradicts the key too. The key affects only a founding.

**Test.** `control/missed_growth_refuses_start`.
