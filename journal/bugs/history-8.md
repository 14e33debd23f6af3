# history-8: a drill's deletion destroys a file of a production cluster that was itself restored

Status: fixed

Found by a model testing histories of restores. It is what [delivery-5](delivery-5.md) leaves. A drill has production's keys and `cluster_id`, a title is deleted there, and its server later joins production. If production is empty then, or was restored later than a day before the drill, it accepts the deletion, and its servers delete the file.

**Cause.** The follower sees exactly what it sees when its own cluster has been restored from an older backup, and then it must return the deletion. Both clusters descend from one backup, so a lineage id would not tell them apart either. Only the operator knows.

**Why no rule can decide it.** Take these steps: restore backup X, delete a title, stop those trackers, restore X on empty ones, and start the first cluster's server. If the first cluster was production, the deletion must be returned. If it was a drill, it must not. Keys, `cluster_id`, backup, records and times can all be equal, and addresses may differ in both cases.

**Considered, not built.** Trackers could refuse a deletion that is older than their backup, or newer than their restore. That stops some drills, but not the steps above, nor a deletion that reaches empty trackers. It would also refuse real ones: from a follower that was down through two restores, or after a later forced recovery.

A third model examined the only evidence that the argument leaves out: production's own followers, which saw the title available after the drill's deletion. They decide nothing either. After two real restores, with the deletion's holder down through both, the other followers have seen the same, and `RestoreModelTest` requires that deletion to apply. Returning every deletion as a withdrawal would keep the file, but still stop production's title, and would let an undo revive a title that was really deleted. Neither was built.

**Narrowed: the file is kept.** A second model checked the argument above, and it stands for the record. It does not require destroying the bytes. Trackers mark a deletion that came from a follower, and servers then rename the file and remove it after 7 days. Delivery stops as before. After a real restore, this costs 7 days of disk space on the servers that had missed the deletion. Tests: `ReusedNameTest.titleThatADrillHasDeletedCanBeRegisteredAgainFromItsFile` and `TitleCopierTest.retainedFileIsDeletedAfterSevenDays`.

**What remains.** The title stops until the operator registers it again. A drill's replacement still expires production's title, once a server has the successor. Earlier releases delete the file at once.

**What to do.** Give a drill its own `cluster_id` ([catalogue-15](catalogue-15.md)), or delete its servers' `.catalogue-ID.gz` before they join production.

**Test.** `ReturnedRecordsTest.drillsDeletionDoesNotReachAProductionClusterThatWasRestoredLater`. Its steps are also those of a real restore, so a fix must add a step that marks the drill.

**Fixed by asking.** The argument above shows that only the operator knows, so the operator now decides. The drill's records are [diverged](../follower-copies.md): trackers store them, apply none, and show what an import would do. Until a discard, catalogue writes are refused, and the drill's own server refuses the title. No file is deleted, so the 7-day retention is gone; files that it has renamed are never removed. `TitleSynchronizerTest.drillsDeletionDestroysNoFileOfProduction` and `DivergedRecordsTest.lostWriteIsReportedAndBindsUntilItIsDiscarded` replace the tests above.
