# retained-2: a server with a hung disk does not exit on SIGTERM

Status: fixed

Found by a model that tried to break the fix of [records-8](records-8.md). The process still ran 50 s after the signal.

**Cause.** The last write of its stored copies had no timeout.

**Fix.** Each gets 10 s. The trackers have the same state, and the write is atomic.

**Test.** `StoredCopyTest.finalFlushEndsWhileAWriteIsBlocked` fails without the fix. The reproduction passes.
