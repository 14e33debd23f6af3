# swarm-11: the search had other rates than documented

Status: fixed

Found by a model testing transfers between viewers and servers. One server got 9 requests in a second.

**Cause.** The backoff began at 25 ms, and descriptors were 5 s apart.

**Fix.** A search asks each server at most once a second, so a lone server's refusal now costs a second. See [viewer-13](viewer-13.md) for descriptors.

**Test.** `ServerSearchTest.asksOneServerAtMostOnceASecond` failed without the fix.
