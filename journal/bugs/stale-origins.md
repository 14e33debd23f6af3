# stale-origins: a returning tracker sets descriptors back to a retired origin

Status: fixed

Found by a model testing origins. A tracker that had missed a move returned first from an outage, and no viewer could play.

**Cause.** The account service took the origins of any answer, since they had no order.

**Fix.** A move [increments the version](../signed-origins.md). `LocationMerger` takes the origins with the highest one, from the answer, the cache or the catalogue. The cache stops counting once a current tracker has answered a later poll, or a discarded move could stay in it for good.

**Tests.** `origins/stale_tracker_reverts_origin_move` and `OriginLocationTest.staleTrackerDoesNotUndoAMove`.
