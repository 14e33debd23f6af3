# origin-viewer-not-moved: a viewer on an origin stayed in the shard from before a split

Status: fixed

Found by a model testing origins. Its neighbour took 0 of 12 pieces from it.

The cause and the fix are those of [idle-peer-not-moved](idle-peer-not-moved.md). The heartbeat that counts as a refresh gets the new route, which released clients follow too.

**Tests.** `OriginTest.viewerOnAnOriginMovesWithASplit` and `origins/origin_viewer_stays_in_former_shard`.
