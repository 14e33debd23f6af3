# doubling-refuses-joins: `shard grow` closed a filling shard to viewers

Status: fixed

Found by a model testing the limits. From the second after the shards were doubled, a shard that dormant peers had filled to 47.5% of its share refused every new viewer.

**Cause.** An earlier shard keeps two thirds of its share while titles move. [repeated-growth](repeated-growth.md) compared the result with 95% of the share, but viewers are refused at 66.5%.

**Fix.** That of [dormant-blocks-joins](dormant-blocks-joins.md). A shard that holds only viewers has nobody to evict, so until the moved records have expired it admits viewers up to 91.5% of its share. A shard at 60% before the doubling is then at 90%.

**Cost.** For those 400 s, such a shard has little room for garbage by its own estimate, which is high.

**Tests.** `ShardCapacityTest.smallerShareEvictsDormantPeersAndAdmitsViewersAtOnce`, `doublingAdmitsViewersToAShardThatOtherViewersFillTo60Percent` and `core/shard_doubling_refuses_joins`.
