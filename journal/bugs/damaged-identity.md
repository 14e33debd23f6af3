# damaged-identity: a tracker does not start if both of its identity files are damaged

Status: open

Found by a model reading [the release's results](../release-results.md). The tracker refuses its data directory until the disk is replaced, which loses nothing if other trackers have the data.

**Why it stays.** Those files are all that says which cluster, node and format the directory has. Adopting it could let another cluster's logs vote, and erasing it could destroy another cluster's data after a wrong mount. One damaged file is repaired from the other.

Likewise, a server with a [wrong clock](clock-ahead.md) that restarts while no tracker answers has no other source of time. It reports that it is not ready.

**Test.** The expected failure `RecoveryTest.nodeStartsWithBothIdentityFilesDamaged`.
