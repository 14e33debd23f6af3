# player-3: write errors emptied the cache

Status: fixed

Found by a model testing the SDK and `watch`. After 7 s without a free file descriptor, 1 of 44 MB remained. After 7 s with a read-only directory, the cache grew to 84 MB under a limit of 44 MB.

**Cause.** Each failed write was taken for a quota, and lowered the limit by two more pieces. A failed deletion was forgotten.

**Fix.** Failures lower the limit at most once a minute ([cache-4](cache-4.md)), and never below 8 pieces; the disk's free space still binds. Telling errors apart by their text would depend on the locale. A failed deletion is repeated after each successful write.

**Tests.** `CacheWriterTest.writeErrorsOnADiskWithSpaceEvictNothing` and `failedDeletionIsRepeatedUnlessThePieceIsStoredAgain` failed without the fix.
