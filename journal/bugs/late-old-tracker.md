# late-old-tracker: a tracker of dc6fd203 writes after the upgrade

Status: fixed

Found by a model testing on real processes. A removed tracker restarted with the old program. Withdrawals through it were acknowledged, and reached no follower.

**Cause.** The leader committed any transaction, also records without a sequence number.

**Fix.** A commit names the feature version of its sender. Once the upgrade is complete, the leader refuses one without it. A voter that is downgraded and leads is not covered.

**Test.** `restore/earlier_release_writes_after_upgrade.py`.
