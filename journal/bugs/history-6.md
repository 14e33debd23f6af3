# history-6: returned records undo a `publish` of the backup's own content

Status: open

Found by a model that tried to break the fixes to restores. After the backup, one title was deleted and one replaced. After the restore, and before any follower was back, both were published again with the backup's content. The returned records deleted the first, with its file, and replaced the second.

**Cause.** An equal registration changed nothing, so it left no decision.

**Fixed: the replacement.** With `--replace` it is a decision, and the title keeps its name. `ControlBackupTest.returnedReplacementDoesNotDisplaceATitleThatWasPublishedAgain` failed before.

**Open: the deletion.** A deletion is final for its id, and a server acts on its own record whatever the catalogue says. So the publish would need a new id. Giving one to every equal registration after a restore would renumber and copy again each title that is only repaired or put on another server. That was not tried. The source file is untouched.

**What to do.** After a restore, start a server before publishing, or publish again afterwards.

**Test.** `ControlBackupTest.returnedDeletionDoesNotDeleteATitleThatWasPublishedAgain` is an expected failure. The reproduction still fails for the deleted title.
