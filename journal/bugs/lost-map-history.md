# lost-map-history: replacing disks in turn loses every earlier map version

Status: fixed

Found by a model testing storage. After three disks had been replaced, each tracker had 1 of 20 versions, and `map revert 19` failed for good.

**Cause.** A tracker that is over 16 versions behind catches up with a snapshot. The repair fetched only versions whose file it had found corrupt, so the skipped ones never came.

**Fix.** `HistoryRepair` fills any gap from the peers' files, within the [pass](../file-copies.md) that readiness, `status` and removals wait for. The snapshot of a catch-up no longer counts as one of the four that are retained.

**Cost.** Two new routes between trackers. A new disk copies up to four snapshots and their deltas.

**Tests.** `HistoryRepairTest`, `maps/new_disks_lose_map_history` and `origins/random_replacements`.
