# delivery-5: a drill's deletion reaches production when both have the default `cluster_id`

Status: fixed

Found by a model testing the fixes of titles and servers. It ran [catalogue-15](catalogue-15.md) without a `cluster_id` for the drill, and production lost the title's only file. The first fix had depended on an option, so its default was unsafe.

**Cause.** To a follower, the original of a restored cluster looked like a cluster that had lost records.

**Fix.** They differ in their epoch. A restore raises it to the number of hours since 1970, so a drill's is higher than production's. A follower that meets a lower epoch in a catalogue that has titles adopts that catalogue, and holds its differing records, new titles too. It returns them only if the epoch reaches its own within a day. That happens after a second disaster, in which another follower was the first to fill the empty catalogue. An empty catalogue still gets the records at once, to protect their ids. Stored copies of the previous release have a revision, and so are covered.

The tester proposed signing a random lineage id, with a list of ancestors. Records that followers have stored have none, and an empty cluster has no ancestors until its restore.

That first version held too much, and too often: [history-2](history-2.md) and [history-3](history-3.md) narrowed it to deletions and replacements, and to epochs that differ by more than a day.

**Limits.** [history-8](history-8.md) remains. And a production server that is pointed at a drill obeys it, as it must obey a real restore.

**Cost.** If all trackers' disks go back to before a restore, followers return no deletion or replacement until the next restore.

**Test.** `ReturnedRecordsTest.recordsOfARestoredClusterReturnToAnEarlierEpochOnlyAfterItsRestore` fails without the hold. On real processes, production's server kept its file.
