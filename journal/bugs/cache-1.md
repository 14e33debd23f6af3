# cache-1: a second viewing evicted each piece as soon as it was played

Status: fixed

Found by a model that tried to break the cache's fixes. A follower 18 s behind got 2 of 26 pieces from the viewer, against 25 before the fix of [player-5](player-5.md).

**Cause.** The new preference for pieces behind the reader ignored that the newest tenth is kept for followers.

**Fix.** It skips that tenth.

**Test.** `PieceInventoryTest.newestTenthStaysInACacheFullOfPiecesAhead` failed without the fix.
