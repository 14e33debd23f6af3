# open-1: a server that restarts while a title opens is not asked again

Status: fixed

Found by a model that tried to break the fix of [record-1](record-1.md). Server 1 hung, and server 2 refused once and was ready after 7 s. `watch` failed after 22 s.

**Cause.** Each server had one attempt.

**Fix.** While the download waits anyway, a failed server is asked again every 2 s, with the latest pass. A retry extends no timeout until it receives bytes. A wrong manifest is not retried, and a disconnection only once.

**Test.** `ManifestFetcherTest.restartedServerIsAskedAgain` fails without the fix.
