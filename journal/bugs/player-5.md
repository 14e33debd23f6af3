# player-5: a second viewing evicts pieces ahead of the reader

Status: open

Found by a model testing the SDK and `watch`. With a title of 150 pieces and a cache of 100, a reader at piece 44 had lost pieces 97 to 143, and kept all behind it.

**Cause.** Only one cache's length ahead was pinned, and the oldest other piece was the one just past it.

**Partial fix.** The rest of each reader's track is evicted last. The first version caused [cache-1](cache-1.md).

**Open.** If nearly all of the cache lies ahead, the prefetched pieces and the newest tenth still displace some of it: 13 pieces in the reproduction, which allows 20. Two documented rules conflict here, since that tenth is promised to followers.

**Tests.** `cacheFullOfPiecesAheadEvictsNoneOfThem` is an expected failure. `PieceInventoryTest.piecesBehindAReaderAreEvictedBeforeThoseFarAhead` failed without the fix.
