# viewer-9: a title with larger pieces shrank the cache

Status: fixed

Found by a model testing the SDK and `watch`. Opening it cut 400 MB to 125 MB, under a limit of 1,000 MB.

**Cause.** The limit was a count of pieces, at the largest size of any title.

**Fix.** `PieceInventory` sums each title's own piece size.

**Test.** `ViewerCacheTest.largerPiecesOfAnotherTitleEvictNothingBelowTheLimit` failed without the fix. The script kept 400 MB.
