# backup-no-failover: one tracker's full or failed disk fails every backup

Status: fixed

Found by two models, also as backup-needs-space. Every `backup` ended with "closed" while the first tracker could not read or store one manifest.

**Cause.** A tracker could pass on a peer's manifest only after storing it. The error came after the response had begun, and the command asked no other tracker.

**Fix.** Reads store nothing. A tracker leaves out a manifest that it cannot get, so one lost manifest and one stopped tracker no longer prevent the whole backup. The command asks the other trackers after a broken or incomplete archive, keeps the best one, and exits with 1 if that lacks a manifest.

**Cost.** While a manifest is lost, each tracker in `SOWATCH_TRACKERS` sends a whole backup.

**Tests.** `MetadataDurabilityTest`, `origins/backup_lacks_manifest_beside_dead_tracker`, `origins/nearly_full_tracker_stops_backups` and `origins/nearly_full_tracker_fails_backups`.
