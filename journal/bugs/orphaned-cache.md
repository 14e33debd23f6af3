# orphaned-cache: a new peer id left cache files uncounted

Status: fixed

Found by a model testing the viewer SDK. If the id changed before the first title was opened, the evicted pieces stayed on the disk until the next start.

**Cause.** The inventory's listener deletes files, and only the first title set it.

**Fix.** The session sets one at its start.

**Tests.** `ViewerCacheTest.newPeerIdBeforeTheFirstTitleDeletesTheCachedFiles` and `viewer/new_peer_id_keeps_cache_files`.
