# cache-4: a lasting write error drained the cache

Status: fixed

Found by a model that tried to break the fix of [player-3](player-3.md). Under a limit on the size of files, an intact cache fell from 40 to 32 MB in 2 minutes.

**Cause.** Each minute, the next failure was taken for a quota again.

**Fix.** The limit is lowered again only after a write has succeeded. The reproduction was not run again.

**Cost.** If a quota shrinks by more than two pieces, the viewer plays from memory until space is freed.

**Test.** `CacheWriterTest.lastingWriteErrorLowersTheLimitOnce` failed without the fix.
