# close-waits-for-account: `Viewer.close` waits for a silent account service

Status: fixed

Suspected by a model reading the SDK, and reproduced with an account client that blocks. `close` did not return within the test's 15 s.

**Cause.** `openTitle` held the viewer's monitor while it fetched the descriptor, for up to 20 s a request, and `close` aborted only the manifest's download. `close` also joined the thread that renews the credential, which an application's account client can block for any time by ignoring the interrupt.

**Fix.** The descriptor is fetched on a thread of its own, and `close` cancels the wait, so `openTitle` throws `ClosedChannelException`. `close` waits only for a credential that is being stored; one that arrives later is dropped.

**Cost.** `openTitle` no longer calls the account client on the caller's thread. Renewals never did.

**Test.** `ViewerCloseTest`, whose two cases failed without the fix.
