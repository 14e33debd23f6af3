# writes-14: an account service with a hung disk does not exit on SIGTERM

Status: fixed

Found by a model that looked for siblings of [retained-2](retained-2.md). The process still ran after 50 s.

**Cause.** The last write of its locations had no timeout.

**Fix.** A platform thread writes them, and the exit waits 10 s for it.

**Test.** `LocationOutageTest.closeEndsWhileAWriteIsBlocked` fails without the fix. The reproduction passes.
