# K14: a tracker of release 0.1 throws on newer kinds of shard record

Status: fixed

Found by a model reviewing windows and traversal. Kinds 4 to 6 have the format version of release 0.1 (33d20ae), whose followers throw on them during a rolling upgrade.

**When.** Clients are upgraded after all trackers, and `shard grow` must wait, so it took two old peers on one endpoint over HTTPS. The fix of [K10](K10.md) would have made it routine: every
inherited lease on a peer would have logged a kind 4 record when it ended.

**Fix.** A leader that inherits an earlier release's epoch record logs neither kind 4 nor kind 6, and passes that on to its successors, until it gets an exchange that no old client can send: a
datagram of version 2, or one with `connectivity`. After ec8b68cd that is the first exchange. A gate in the control table would also cover clients that are upgraded too early, but the shard would then depend on the control group.

**What remains.** Upgrading a client, or `shard grow`, before the last tracker still stops the old trackers' replicas of a shard. The upgrade steps forbid both. Shared endpoints and accusations
of old clients are not logged meanwhile, as in release 0.1.

**Test.** `ShardRetentionTest.upgradedLeaderLogsNoNewKindOfRecordUntilAClientIsUpgraded`.

It fails without the fix. I also upgraded three real trackers from 33d20ae while its viewers fetched from each other. Without the fix, the old ones quarantined a shard ("Index 4 out of bounds"), and the upgrade stalled (one run).
With it, no replica was quarantined (two runs).
