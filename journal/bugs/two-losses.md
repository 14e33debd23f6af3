# two-losses: writes that two restores have lost are not ordered against each other

Status: open

It is what [final-1](final-1.md) and [history-6](history-6.md) leave, found by reading. A withdrawal or deletion is lost, the name is published, and a second loss takes that publication too. All holders of the first record stay down until after the second loss. A replacement then does not inherit the withdrawal, and a title that was published again unchanged is deleted.

**Cause.** Only the trackers and their backups have the times of publications. An unchanged one leaves no trace in a follower's record, and a successor's record does not say whether its state was inherited or decided.

**Not tried.** A fix needs those in the signed record, and so a second record format.

**What to do.** Take a new backup after publishing on a restored cluster, or start a server first.

**Expected failures.** `ControlBackupTest.replacementBetweenTwoLossesInheritsAnEarlierLostWithdrawal` and `publicationBetweenTwoLossesOutlastsAnEarlierLostDeletion`.
