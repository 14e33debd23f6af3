# player-5: a second viewing evicts pieces ahead of the reader

Status: open

Found by a model testing the SDK and `watch`. With a title of 150 pieces and a cache of 100, a reader at piece 44 had lost pieces 97 to 143, and kept all behind it.

**Cause.** Only one cache's length ahead was pinned, and the oldest other piece was the one just past it.

**Partial fix.** The rest of each reader's track is evicted last. The first version caused [cache-1](cache-1.md).

**Open.** If nearly all of the cache lies ahead, the prefetched pieces and the newest tenth still displace some of it: 13 pieces in the reproduction, which allows 20. Two documented rules conflict here, since that tenth is promised to followers.

**Failed attempt.** Evicting the newest tenth before any piece ahead makes the test pass, and brings cache-1 back. On the inventory alone, with 95 of 100 pieces ahead and 60 played:

| Prefetched pieces | Pieces ahead lost, before and after | Pieces kept for a follower 6 behind |
|---|---|---|
| 0 | 8, 0 | 54 of 54, then none |
| 19 | 18, 18 | Not compared |

So it does not help a real reader, whose prefetched pieces need the room. Only playing them from memory would, and the viewer would then share nothing new until it reaches the cached part, which costs each follower more than the one-time download of the displaced pieces. A full cache cannot hold both.

[Blocks](../blocks.md) do not change this: a single file is still prefetched and cached in whole pieces. So it stays: the only known fix saves a real reader no piece (18 lost either way), and takes every piece from its followers. The expected failure still fails in 0.4.0.

**Tests.** `cacheFullOfPiecesAheadEvictsNoneOfThem` is an expected failure. `PieceInventoryTest.piecesBehindAReaderAreEvictedBeforeThoseFarAhead` failed without the fix.
