# K8: a restore can give lower routing and map versions than clients hold

Status: open

From the journal. The routing version was the layout's revision, and a restore's epoch counted hours, so two restores in one hour repeated versions. With a clock that is behind, the map version is too low as well.

**Fixed: the same hour.** `RoutingVersion` stores a base that a restore takes from the time in milliseconds, on the same scale as before, and above the cluster's and the backup's versions. `ControlBackupTest.restoreRaisesTheRoutingVersionAboveThoseOfTheSameHour` fails without it.

**Rejected.** Epochs in seconds would take the version beyond 2^53, where the descriptor's JSON number becomes a string.

**Fixed: a restore soon after a forced recovery.** The recovery's epoch added an hour to a restored cluster's routing version. It now sets the base from the time too, at least a second's worth of revisions above the last version. `ControlBackupTest.restoreSoonAfterARecoveryRaisesTheRoutingVersion` fails without that.

**Fixed: trackers whose clock is behind.** `restore` sends its own time, and the tracker takes the later of the two. The cost is that a fast clock on the operator's machine now raises the versions too. `AdminWriteTest.restoreUsesTheClientsClockIfTheTrackersIsBehind` fails without it. On real processes, with a tracker 10 minutes behind, both versions fell before and now rise; so does the routing version after a recovery.

**Fixed: both clocks are behind, and a follower has kept running.** Each catalogue page has the signed time that the versions have reached. A server or account service returns it to trackers with a lower one, and a restore starts at least 5 s above it. The cost is one MAC for each poll, and that a fast clock's lead outlasts later restores. Test: `VersionTimeTest`.

**It remained that both clocks are behind** that of an earlier restore or recovery which the backup lacks, and no such follower reaches the new trackers before the restore. The inputs are then those of a first restore, so no function of them can exceed the lost versions. Taking versions from clients would let any viewer raise them. Renumbering when a follower returns later was not tried; viewers would have been offered the lower version by then.

**Fixed: a follower that returns later.** Followers now store the signed versions, and trackers raise theirs whenever higher ones arrive. Until then viewers refuse the lower version, so they never see it fall.
My first version kept one time for both versions. The higher then hid a fall of the other, as after a rollback of a few map pushes, so they are now separate.

**Impossible.** If the clocks are behind and every follower has lost its disk too, only viewers know the lost versions. Trusting them would let any viewer exhaust the version space. Those viewers get no lists until the clocks are corrected and the backup is restored again.

**Test.** `LostVersionsTest` restores with slow clocks, or rolls back, while the follower is stopped. Both cases fail if it does not store the versions. It replaces `VersionTimeTest` and the expected failure `restoreWithASlowClockRaisesTheRoutingVersion`, which asked for the impossible case.

The impossible case is an expected failure again: `LostVersionsTest.mapVersionRisesAfterARestoreWithASlowClockAndNoFollower`. Viewers could hold signed versions as followers do, but that adds a MAC to the replies of every client, and only those of a later release could return it.
