# omitted-leases: `status` leaves a slow tracker's leases out of its sum

Status: fixed

Found by a model reading [the work on large clusters](../large-clusters.md). A tracker that missed the 1 s timeout contributed nothing, and the sum looked complete.

**Fix.** The fleet's status has `omitted_shard_count`, and the line with the sum names it. A longer timeout would only move the limit, and delay `status` for each dead tracker.

**Test.** `PartialStatusTest`.

**The count was wrong after a move.** `PartialStatusTest` failed once with "1 shards" beside two without a leader. A tracker shares its sample for 2 s, and the survivor's still included a shard that it had just handed over.
With all trackers alive, the same sample counted that shard's leases twice, and the count's floor of 0 hid it. A change of the led shards now invalidates the sample (`LedShardCacheTest`).
