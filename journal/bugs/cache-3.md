# cache-3: a small disk stops prefetching for two readers

Status: fixed

Found by a model that tried to break the cache's fixes. With room for 4 to 6 pieces, readers of audio and video waited 1.1 to 1.8 s for each piece. With less or more room they did not.

**Cause.** The cache then has 2 to 4 pieces, and two readers need 5 to prefetch. Memory was used only below 2 ([player-6](player-6.md)).

**Fix.** While the cache cannot pin the current and the next piece of each reader, pieces also stay in memory. They are still stored and shared, so nothing switches between the two. This covers a small `setCacheBytes` and more readers too.

**Cost.** Up to 32 MB of memory for such a viewer.

**Test.** `ViewerCacheTest.smallCacheKeepsTheNextPieceOfEachReader` fails without the fix. It replaces an expected failure that asserted one possible fix, that a small disk stores nothing, and not the prefetching itself.
