# omitted-leases: `status` leaves a slow tracker's leases out of its sum

Status: fixed

Found by a model reading [the work on large clusters](../large-clusters.md). A tracker that missed the 1 s timeout contributed nothing, and the sum looked complete.

**Fix.** The fleet's status has `omitted_shard_count`, and the line with the sum names it. A longer timeout would only move the limit, and delay `status` for each dead tracker.

**Test.** `PartialStatusTest`.
