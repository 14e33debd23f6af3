# K8: a restore can give lower routing and map versions than clients hold

Status: open

From the journal. The routing version was the layout's revision, and a restore's epoch counted hours, so two restores in one hour repeated versions. With a clock that is behind, the map version is too low as well.

**Fixed: the same hour.** `RoutingVersion` stores a base that a restore takes from the time in milliseconds, on the same scale as before, and above the cluster's and the backup's versions. `ControlBackupTest.restoreRaisesTheRoutingVersionAboveThoseOfTheSameHour` fails without it.

**Rejected.** Epochs in seconds would take the version beyond 2^53, where the descriptor's JSON number becomes a string.

**Open: a clock that is behind.** The lost history may have had its own restore or recovery, which took its versions from a clock. Empty trackers have only the backup and their own clock to exceed those. A forced recovery also adds an hour to the routing version, so a restore of an older backup within that hour can be too low. Taking versions from clients would let any viewer raise them.

**What to do.** Synchronize the clocks before a restore. Otherwise restart the servers and viewers.

**Test.** `ControlBackupTest.restoreWithASlowClockRaisesTheRoutingVersion` is an expected failure.
