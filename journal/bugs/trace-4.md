# trace-4: a map push gets 500 from a tracker that is stopping

Status: fixed

Found by a model that checked its record of requests, in 1 of 6 restarts. Clients try the next tracker only after 503.

**Cause.** The stop interrupts the push, and only `InterruptedException` gave 503, not `InterruptedIOException`.

**Fix.** Both do.

**Test.** `SlowClientTest.interruptedHandlerIsAnsweredWith503` fails without the fix.
