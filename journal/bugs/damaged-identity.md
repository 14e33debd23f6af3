# damaged-identity: a tracker does not start if both of its identity files are damaged

Status: fixed

Found by a model reading [the release's results](../release-results.md). The tracker refuses its data directory until the disk is replaced, which loses nothing if other trackers have the data.

**Cause.** Those files are all that says which cluster, node and format the directory has. Adopting it could let another cluster's logs vote, and erasing it could destroy another cluster's data after a wrong mount. I had seen only those two choices.

**Fix.** If neither file starts like an identity, the logs move to `replication/unidentified-N/`, where they stay. The tracker then catches up as after a replaced disk. A file that names another cluster, node or format is still refused, since it may be true.

**Cost.** A cluster of one tracker needs `node recover` afterwards.

**Tests.** `RecoveryTest.nodeStartsWithBothIdentityFilesDamaged` was the expected failure. `DataDirectoryTest.dataWithoutAnIntactIdentityIsNeitherUsedNorDeleted` is new.
