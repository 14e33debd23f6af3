# probe-4: after a slow response, a dead pooled connection failed `openTitle`

Status: fixed

Found by a model that tried to break the fix of [repeated-requests](repeated-requests.md), which caused it.

**Cause.** The first version repeated nothing after a slow response. The second postponed repetitions without a cap, so past the timeout of 20 s.

**Fix.** The postponement is at most 12 s.

**Test.** `MultiAddressClientTest.unansweredRequestIsRepeatedOnAnotherConnection` has a case after a slow response, which was not run without the fix. Only the reproduction, which passes, covers the cap.
