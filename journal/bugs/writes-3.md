# writes-3: during an upgrade, a late write reversed one that an old tracker had acknowledged

Status: fixed

Found by a model that tried to break the write guards. An abandoned price and undo ran after later writes through a tracker of 33d20ae or ec8b68cd.

**Cause.** Old trackers write no claims.

**Fix.** The guard also compares the base with the revisions of the name's entry and record, and of an earlier release's last write to the policy. A command skips a tracker that lacks a route, so it prefers an upgraded one.

**Limit.** An old tracker leaves no trace of a write that changes nothing, and its writes to nodes and splits are not compared. This ends with the upgrade.

**Test.** `PolicyMirrorTest.abandonedRequestsDoNotReverseWritesOfEarlierReleases` fails without the comparison. The reproduction held once for each release.
