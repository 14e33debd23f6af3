# slow-cache-write: a slow disk was treated as a hung one

Status: fixed

Found by a model [testing the viewer's fixes](../testing-viewer-fixes.md). The fix of [hung-cache-write](hung-cache-write.md) caused it, and no release has it.

**Cause.** A write's timeout of 3 s included its time in the queue, so three writes of 1.3 s exceeded it. A write that ended after its timeout had its file deleted.

**Fix.** The timeout starts when the previous write has ended. A late write adds its piece to the inventory if the title is still open.

**Result.** Pieces cached of 10, with real processes and a preloaded library that delays each piece's `rename`. One run each, and two of 92c502a9.

| Write | Reader | 92c502a9 | Before | After |
|---|---|---|---|---|
| 1.3 s | As fast as it can | 10 | 6 | 10 |
| 3.4 s | Plays a piece in 4 s | 10, with stalls of 3 to 5 s | 0, with 0.4 s | 5, with 0.4 s |

**Cost.** Pieces that arrive during an overdue write are still skipped, since a queue for a hung disk would grow without a limit.

**Tests.** `CacheWriterTest.timeInTheQueueDoesNotCountTowardTheTimeout` and `ViewerCacheTest.pieceWhoseWriteEndsAfterItsTimeoutIsCached`.
