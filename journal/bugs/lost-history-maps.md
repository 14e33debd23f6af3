# lost-history-maps: a tracker without a leader can take maps of a lost history

Status: fixed

Found by a model reading the code for [explicit founding](../explicit-founding.md). Without a control leader, a tracker asks its peers for later maps. After a rollback, a returning peer's maps could be ones that the cluster had lost.

**Cause.** The request named only a version number, which both histories use.

**Fix.** It also names the latest term in the caller's table, and a peer whose table lacks that term refuses. A peer also sends nothing to a caller that already has the peer's head.
Before the rolled-back trackers have started a term, their table is a prefix of the peer's. They then adopt that table with its maps, and nothing is lost.

**Cost.** A tracker that is more than 16 terms behind gets maps only after the table.

**Test.** `MapReplicationTest.trackerWithoutALeaderTakesNoMapOfAnotherHistory`.
