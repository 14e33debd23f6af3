# failed-pairs: later failures displace an unexpired failed pair

Status: fixed

Found by a model reading `FailedPairs`. A source kept its failed pairs in a ring of 12, so the thirteenth within 10 minutes made the first assignable again. Successes in between keep such a source from being backed off.

**Fix.** The list grows, and drops only expired pairs. At 128, one entry for all addresses replaces it, so the source gets no new viewer for 10 minutes, and its record stays under 2 kB.
A larger ring would only move the bug. Excluding the source at 12 would cost a healthy peer that has met 120 viewers, since one pair in ten fails by chance.

**Test.** `ShardReachabilityTest.laterFailuresDisplaceNoFailedPair`.
