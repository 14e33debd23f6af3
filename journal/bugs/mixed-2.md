# mixed-2: a restored cluster's backup forgets the order of an old tracker's title

Status: fixed

Found by a model that tried to break the fix of [retained-4](retained-4.md). The server with the title returned only after the restore of that backup, and the title was withdrawn.

**Cause.** A restore did not copy a backup's bounds.

**Fix.** It does.

**Test.** `MixedReleaseRestoreTest.untimedPublicationOutlastsASecondRestore` fails without the fix. The reproduction passes.
