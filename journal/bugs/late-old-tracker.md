# late-old-tracker: a tracker of dc6fd203 writes after the upgrade

Status: fixed

Found by a model testing on real processes. A removed tracker restarted with the old program. Withdrawals through it were acknowledged, and reached no follower.

**Cause.** The leader committed any transaction, also records without a sequence number.

**Fix.** A commit names the feature version of its sender. Once the upgrade is complete, the leader refuses one without it.

**Test.** `restore/earlier_release_writes_after_upgrade.py`.

## A leader of dc6fd203

A voter whose machine is rolled back to its earlier program and data catches up from the log, and can lead. It then commits its own transactions unchecked.

**Fix.** Every upgraded tracker notices a record that changed without its write ids, and appends it to the history. Refusing such a voter would need a log format that 92c502a9 refuses too.

**Tests.** `restore/downgraded_leader_loses_withdrawal` and `CatalogueMigrationTest.writesOfADowngradedLeaderReachFollowers`.
