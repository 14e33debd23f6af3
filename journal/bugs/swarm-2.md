# swarm-2: a viewer whose uploads resumed on a fallback shard fell silent

Status: fixed

Found by a model testing transfers between viewers and servers. 12 of 12 viewers sent nothing after the trackers returned.

**Cause.** `updateCacheLinks` closed the link to the unreachable home, which later became the primary.

**Fix.** It keeps that link, and also a draining link and a copy's, which it closed in the same way.

**Test.** `TrackerOutageTest.viewerWhoseUploadsResumeOnAFallbackShardReturnsHome` failed without the fix. In the script, 12 of 12 returned.
