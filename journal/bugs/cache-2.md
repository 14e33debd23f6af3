# cache-2: a lower limit evicted the whole cache

Status: fixed

Found by a model that tried to break the cache's fixes. After a restart with a limit of 18 MB, 0.9 MB of 30 titles remained. The fix of [cached-manifests](cached-manifests.md) caused it.

**Cause.** All manifests were subtracted first, also those that the eviction then deleted.

**Fix.** The limit falls in steps, and only titles that are still held count.

**Test.** `ViewerCacheTest.manifestsOfEvictedTitlesDisplaceNoPieces` failed without the fix.
