# legacy-follower-conflict: a follower of dc6fd203 makes an import drop a title

Status: fixed

Found by a model testing the operator's tools. One history's two writes counted as two histories, and neither was adopted.

**Cause.** That release stores no write ids, so its record could be ordered against no other.

**Fix.** Trackers put the write ids into the signature that such a follower stores, and they are read back from there. A record that never had any comes before one with write ids, unless its version is higher.

**Tests.** `divergence/earlier_follower_blocks_import`, and `recordFromBeforeTheUpgradeIsNoOtherHistory` and `writeThatOnlyAFollowerOfTheEarlierReleaseHasIsImported` in `CatalogueMigrationTest`.
