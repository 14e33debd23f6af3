# catalogue-15: a server carries a deletion to another cluster that has the same keys

Status: fixed

Found by a model testing publishing and the title lifecycle. A server from a restore drill joined production, and returned the drill's deletion. Production's own server deleted the file.

**Cause.** Neither a record's signature nor the stored copy named a cluster.

**Fix.** Trackers send their `cluster_id` with the catalogue's changes, and followers store it. On another id, a follower deactivates its records, and returns them only to their own cluster. The signed text is unchanged, because stored signatures must stay valid. Binding records to the random founding id would have been automatic, but a restore founds a new cluster, and must get them back.

**Cost.** A restore must keep `cluster_id`. It did nothing for two clusters with the default `cluster_id`: see [delivery-5](delivery-5.md). A copy that an earlier release stored has no id, and belongs to the first cluster that it meets.

**Test.** `ReturnedRecordsTest.deletionReturnsOnlyToItsOwnCluster` fails without the fix. On real processes, production's server kept its file.
