# retained-1: a restore loses an undo if both releases then replaced the title

Status: open

Found by a model that tried to break the fix of [records-1](records-1.md), for 20 of 20 names. During an upgrade from ec8b68cd, a backup has a withdrawal by an old tracker. An old one undoes it, a new one replaces the title, and an old one replaces it again. After a restore of that backup and the return of a server's records, the title is withdrawn.

**Cause.** `UntimedWrites` gives the last title the earliest possible time. Its predecessor's record carries the undo with a later time, so that is never applied to it.

**Failed attempt.** Taking the version of a replaced predecessor as a lower bound fixed this case, but broke 10 of `RestoreModelTest`'s 19: a replaced title became current again.

**Test.** `MixedReleaseRestoreTest.undoAfterTheBackupOutlastsReplacementsThroughBothReleases` is an expected failure.
