# K9: a running viewer kept its cache and map version under a new peer id

Status: fixed

Found by a model reading [viewer-identity.md](../viewer-identity.md). In another cluster, the viewer would discard lists and offer other content under that cluster's title ids.

**Cause.** Only a start reset them.

**Fix.** A new id evicts every title but the open one. The first descriptor under it resets the map and routing versions in memory. The removal of a key now costs the cache at once, and not at the next start. The stored credential and map version stay, so a restart in the first cluster keeps what was cached in the second.

**Test.** `ViewerCacheTest.newPeerIdEvictsTheTitlesThatAreNotPlaying` failed without the fix. `TrackerFailureTest.viewerOfAnotherClusterAcceptsItsLowerMapVersion` calls a new method, so it was not run without it. It was not tried on two real clusters.
