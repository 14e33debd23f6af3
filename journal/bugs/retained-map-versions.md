# retained-map-versions: fifteen cost patches exhausted the heap

Status: fixed

Found by a model testing the limits. With 6,000 PIDs, 2,000 viewers and heaps of 2 GiB, trackers exited after 14 or 15 patches in a row.

**Cause.** The traffic between ISPs was counted in one matrix for each map version, which referred to that version's 144 MB of costs for up to 10 s. Three caches also kept the last version that they had seen: a shard's ranker, its server-only ISPs, and the viewing counters of every shard that a tracker had ever led.

**Fix.** A matrix refers only to the ISP names of the groups, and versions with equal names share one. The caches use `TopologyCache`, whose reference is weak, and the ranker changes its version with the shard. [The heap's budget](../heap-budget.md) covers the versions that are meant to stay.

**Cost.** One pass over the PIDs for each shard and version.

**Tests.** `TrafficRecorderTest.retainsNoMapVersion`, `ShardMapRetentionTest`, `maps/cost_patches_exhaust_heap` and `maps/cost_patches_beside_full_shards`.
