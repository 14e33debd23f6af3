# trace-1: a crowd stayed in one partition of a fully split title

Status: fixed

Found by a model testing operations under load. After `title split --partitions 6` on six shards, 14,000 viewers of one ISP all stayed in one shard. So did a second crowd, after a first one had been split automatically.

**Cause.** The planner only added partitions, up to the number of shards. It never moved a boundary.

**Fix.** A hot title with that many partitions is divided anew, by the keys that all shards sample, once one partition has had over twice the mean, or over three quarters, for 10 s.
Viewers count by their key, not by their shard, so those that are still moving cause no second change.

**Rejected.** Merging cold neighbours to free a partition moves fewer viewers, but finds no pair when cold and warm partitions alternate.

**Cost.** Most of the title's viewers then change shards, as in a first split.

**Test.** `SplitPlannerTest.crowdInOneOfAsManyPartitionsAsShardsIsSpreadOnce`, which fails without the fix. In the reproduction, the largest shard went from 99% of the leases to 22%.
