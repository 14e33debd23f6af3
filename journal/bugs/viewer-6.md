# viewer-6: a viewer kept every manifest until its heap was full

Status: fixed

Found by a model testing the SDK and `watch`. A heap of 256 MB lasted for 117 titles with manifests of 1.9 MB.

**Cause.** `PieceCache` dropped a manifest only at the next start.

**Fix.** Dropping it with the last piece is not enough, since one piece of each of thousands of titles fits the cache. Memory now holds one hash for each piece and no manifest; the file goes with the last piece. Reopening a title reads its manifest from disk. Manifest files were [counted later](cached-manifests.md). A first version wrote the manifest only with the first piece, which `StateDamageTest` caught.

**Test.** The two manifest tests of `ViewerCacheTest` failed without the fix. The script opened 160 of 160 titles, on that first version.
