# alto-10: a follower quoted a stale network tag

Status: fixed

Found by a model testing maps and their connectors. A patch moved a prefix without a new tag, and the upstream undid it during a disconnection. The follower resumed from that tag, and kept the move.

**Cause.** Only a reused cost tag was invalidated.

**Fix.** After such a patch, streams start from full maps. The tag cannot be removed like the cost map's, since the costs depend on it.

**Test.** `UpdateStreamTest.networkChangeWithoutANewTagPreventsResumption` failed before the fix.
