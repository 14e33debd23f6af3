# cached-manifests: manifests did not count toward the cache limit

Status: fixed

Found by a model reading the fix of [viewer-6](viewer-6.md). A viewer that browses many titles keeps a manifest of up to megabytes for each.

**Fix.** The manifests of all but the open title displace whole pieces. The open title's does not, since no eviction could remove it, and a small cache could then prefetch nothing. The first version caused [cache-2](cache-2.md).

**Test.** `ViewerCacheTest.manifestsOfOtherTitlesCountTowardTheLimit` failed without the fix.
