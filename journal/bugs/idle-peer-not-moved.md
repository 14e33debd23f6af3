# idle-peer-not-moved: a peer without a demand stayed in the shard from before a split

Status: fixed

Found by a model testing swarms. After a split, a viewer took 0 of 12 pieces from an idle neighbour that had the whole title.

**Cause.** A shard checked a member's titles only at a refresh, and only a viewer with a lease refreshes. That also missed a peer that watches nothing, and [a viewer on an origin](origin-viewer-not-moved.md). The client ignored a `title_move` for the title that it had open.

**Fix.** `MoveSchedule` counts one heartbeat in each 20 s as the refresh of a member without a lease. The phase comes from the incarnation, so it needs no state, and the moves are spread as before. The client follows a move of its open title, unless it is in a fallback shard or still drains another.

**Rejected.** Checking at every heartbeat would move all viewers of an origin within 4 s. A refresh by the client would count as a list request, and would not help released clients.

**Cost.** One pass over an idle peer's ranges every 20 s. A client of 92c502a9 still ignores the move of its open title while it has no demand.

**Tests.** `TitleMoveTest.peerThatHasFinishedItsTitleMovesWithASplit`, `peerThatWatchesNothingMovesItsCachedTitleWithASplit` and `swarm/idle_peer_stays_in_former_shard`.
