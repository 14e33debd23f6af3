# player-6: a nearly full disk stopped prefetching

Status: fixed

Found by a model testing the SDK and `watch`. With room for 2 or 3 pieces, a reader waited 1.7 s for every piece.

**Cause.** The cache held one piece, and memory was used only after a failed write.

**Fix.** Pieces play from memory if the disk allows a cache of fewer than two. A first version alternated between both, because an empty cache reserved no space. Two readers need more: [cache-3](cache-3.md).

**Test.** `CacheWriterTest.diskWithoutRoomForAPrefetchedPieceIsNotUsed` failed without the fix.
