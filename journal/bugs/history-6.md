# history-6: returned records undo a `publish` of the backup's own content

Status: fixed

Found by a model that tried to break the fixes to restores. After the backup, one title was deleted and one replaced. After the restore, and before any follower was back, both were published again with the backup's content. The returned records deleted the first, with its file, and replaced the second.

**Cause.** An equal registration changed nothing, so it left no decision.

**Fixed: the replacement.** With `--replace` it is a decision, and the title keeps its name. `ControlBackupTest.returnedReplacementDoesNotDisplaceATitleThatWasPublishedAgain` failed before.

**Fixed: the deletion.** The catalogue stores when each id was last published ([final-1](final-1.md)). It rejects an earlier deletion, and raises the title's version above it, upon which the follower discards its record. A server used to act on its stored deletion at once, and so destroyed the new file before it asked. It now deletes a file only after a poll that began after it saw both the record and the file.

**Rejected.** A new id for every equal registration after a restore would copy a whole library again.

**Cost.** Each deletion makes every server poll once more, and files stay a second or two longer, or until a tracker answers.

**Limits.** By reading, a server of an earlier release still deletes its file. See also [two-losses](two-losses.md).

**Tests.** `ControlBackupTest.returnedDeletionDoesNotDeleteATitleThatWasPublishedAgain`, and in `CatalogueFollowerTest`, `supersededDeletionIsNotReturnedAfterTheNextLoss` and `storedDeletionRemovesNoFileUntilATrackerConfirmsIt`. Each fails without its part. On real processes the title was deleted before, and now plays.
