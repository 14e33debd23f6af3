# records-5: a backup's publication loses to an earlier deletion that was returned first

Status: fixed

Found by a model that tried to break the fixes of restores and withdrawals. A deletion was lost, the title was published again, and a backup taken. After a second loss, the deletion reached the empty trackers before the restore, and the title stayed deleted.

**Cause.** The fix of [two-losses](two-losses.md) revived a title only for a follower's publication.

**Fix.** A restore does so too.

**Test.** `ControlBackupTest.restoredPublicationRevivesATitleWhoseEarlierDeletionWasReturned`.
