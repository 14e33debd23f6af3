# retained-1: a restore loses an undo if both releases then replaced the title

Status: fixed

Found by a model that tried to break the fix of [records-1](records-1.md), for 20 of 20 names. During an upgrade from ec8b68cd, a backup has a withdrawal by an old tracker. An old one undoes it, a new one replaces the title, and an old one replaces it again. After a restore of that backup and the return of a server's records, the title was withdrawn.

**Cause.** A publication inherits the latest earlier decision that the restored trackers know. An old tracker stores its decision only in a record, which the next replacement or the expiry overwrites. The publication's history lacked it, so the backup's decision applied. In the same way, publishing an unchanged title again could lose a withdrawal.

**Fix.** Before a publication or an expiry, a tracker adds such decisions to the name's history, with the record's version as their time. `UntimedWrites` uses that time too, where it used 1 ms after the previous decision.

**Failed attempts.**

- Taking the version of a replaced predecessor as a lower bound of the publication's time broke 10 of `RestoreModelTest`'s 19 cases: a replaced title became current again.
- Always storing the decision as a returned state left a new tracker's earlier withdrawal in force for titles of version 0. An exception for those titles still broke one sequence that had been right.

**Measured.** A new model draws 3 to 7 writes through both releases, a backup among them, and two followers of different ages. It got 89 of 30,000 names wrong before the fix, and none of 50,000 after it.

**Siblings.** The model also found [retained-4](retained-4.md).

**Tests.** In `MixedReleaseRestoreTest`, `undoAfterTheBackupOutlastsReplacementsThroughBothReleases` and `untimedDecisionOutlastsLaterPublications` fail without the fix. `writesAfterTheBackupAreReturned` is the model.
