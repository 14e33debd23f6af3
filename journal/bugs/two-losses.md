# two-losses: writes that two restores have lost are not ordered against each other

Status: fixed

It is what [final-1](final-1.md) and [history-6](history-6.md) left, found by reading. A withdrawal or deletion is lost, the name is published, and a second loss takes that publication too. All holders of the first record stay down until after the second loss. A replacement then did not inherit the withdrawal, and a title that was published again unchanged was deleted.

**Cause.** Only the trackers and their backups had the times of publications. An unchanged one left no trace in a follower's record, and a successor's record did not say whether its state was inherited or decided.

**Fix.** A signed record has an optional `history` with its own MAC: the control table's keys for that title and its name. Trackers merge it with the code that restores a backup. The record's own signed text is unchanged.

- A publication counts as a change of its title. A second checksum shows a follower that one was lost.
- Of two claims to a name the later wins, whichever is returned first.
- A returned publication revives a title whose earlier deletion was returned before it. The publication's server still has the file.
- A repeated deletion gets a new version, so that followers store it.

**Mixed versions.** A record without a history merges as before, so both groups of followers must have run this release. Trackers of ec8b68cd answer the new field with 400, and then get the records without it.

**Rejected.** Decisions as a separate stream: an upgraded follower's old record would have looked explained by a later publication. Incrementing the version at each publication: 0 and 1 have a meaning for earlier releases.

**Measured.** With histories ignored, the model's case of two losses got 55 of 300 names wrong. The final code got none of 900 wrong. On real processes, both orders of return passed, in one run each. Testers then found [records-1](records-1.md), [records-5](records-5.md) and [records-6](records-6.md).

**Cost.** Larger records, and an unchanged publication now reaches every follower.

**Tests.** `ControlBackupTest.replacementBetweenTwoLossesInheritsAnEarlierLostWithdrawal` and `publicationBetweenTwoLossesOutlastsAnEarlierLostDeletion` were expected failures. They now return signed records, in both orders. `RestoreModelTest` has a case with two losses and six followers, and runs the others with earlier, current and mixed followers. `ReturnedRecordsTest` covers the follower.

**Cause removed.** Histories, with their times, are deleted. Writes of two lost histories to one name are a [reported conflict](../diverged-histories.md), whichever release their followers ran, and the withdrawal is kept. `DivergenceTest.replacementBetweenTwoLossesGetsTheEarlierLostWithdrawal`, `publicationBetweenTwoLossesIsNotDeletedByAnEarlierLostDeletion` and `DivergenceModelTest` replace the tests above.
