# reuse-1: a 429 to a repeated account request failed the original

Status: fixed

Found by a model testing the fix of [outage-3](outage-3.md), which caused it. Behind a proxy with a concurrency limit and a service that took over 2 s, `watch` exited with status 429 a second before the original request succeeded.

**Cause.** A repetition's response was ignored only with a status from 500.

**Fix.** It counts only with status 200, 401, 404 or 410.

**Test.** `MultiAddressClientTest.rateLimitedRepetitionDoesNotFailTheRequest` failed without the fix.
