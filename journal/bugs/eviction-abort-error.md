# eviction-abort-error: a page gets an uncaught error when its storage is cleared

Status: fixed

"joins again after a sleep" in `web/test/browsers.test.js` failed now and then with an `AbortError` in `unhandledrejection`. A model testing the browser package found the trigger: the storage is cleared during a read of it.

**Cause.** idb creates a `done` promise for every transaction, but its shortcut `database.get` awaits only the request. An eviction aborts the transaction, and `done` rejects without a handler. The transaction that creates the stores had the same flaw.

**Fix.** `Profile` opens those transactions itself, and handles `done`. It costs nothing.

**Tests.** `web/test/storage.test.js` queues a read of the identity, and one of a piece, behind another transaction, and then clears the storage. Both failed in every run before the fix. `system-tests/browser/eviction_during_cache_read.py`.
