# outage-6: descriptors lost live servers while the trackers received no datagrams

Status: fixed

Found by a model testing outages. After 330 s with the UDP port blocked, descriptors named 1 of 4 live servers, and that one's death stopped playback.

**Cause.** A shard removes silent servers one by one, and the account service keeps the last non-empty answer, which was a subset.

**Fix.** A shard names no server of a title once all have been silent for 270 s, so the last non-empty answer is complete. Restoring recently dropped servers in the account service was rejected, since it cannot tell them from drained ones.

**Cost.** An account service that has never located the title answers 503 from 270 s into such an outage, not 330 s. A server that fell silent over 60 s before the last one is still dropped as departed.

**Test.** `ShardLivenessTest.descriptorNamesAllServersOrNoneWhileNoDatagramArrives` failed without the fix. In the reproduction, all 4 servers stayed.
