# retained-4: a restore misorders an old tracker's write that no history has

Status: fixed

Found by the model of [retained-1](retained-1.md), and by reading. The backup is from before the end of an upgrade from ec8b68cd, and one of these follows:

- A new tracker withdraws or deletes a name, an old one later publishes under it, and only followers of ec8b68cd see that. After a restore, the title was withdrawn, or had lost its name.
- Old trackers undo the backup's withdrawal, replace the title and expire it, and a new one then publishes under the name. After a restore, that title was withdrawn.

**Cause.** An old tracker gives a new title version 0, and an old follower drops the history with its estimated time. In the second case, the expiry overwrites the only record of the undo.

**Fix.** A restore stores, for each name, the time of the backup's last write and the first id that the backup could still assign (`BackupBounds`). An untimed title from that id on gets the next millisecond as its version. The block that a backup skips after an earlier loss is excluded, since those ids may precede it.

**Failed attempts.** Each left 1 or 2 of 10,000 names wrong: bounding only withdrawn and deleted names, and also raising the version of a title whose history has an estimated time.

**Measured.** With only old followers, the model had 34 to 43 differences in 2,000 names before. It has none in 40,000 now, for followers of either release.

**Siblings.** [mixed-1](mixed-1.md) and [mixed-2](mixed-2.md), which a tester found on real processes.

**Cost.** One key for each restored name. After two losses, a title from before the backup can now count as later: see [retained-5](retained-5.md).

**Tests.** In `MixedReleaseRestoreTest`, `earlierFollowerReturnsAnUntimedPublicationAfterATimedDeletion`, `undoOutlastsAnUntimedReplacementAndExpiry` and two new cases of `writesAfterTheBackupAreReturned` fail without the fix. `untimedTitleOfAnEarlierLossPrecedesTheNextBackup` fails if the block is not excluded.
