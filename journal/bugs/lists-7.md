# lists-7: NO_SOURCE although a peer's free window fits

Status: fixed

Found by a model testing the lists, as [core-11](core-11.md) with a peer. After a viewer with a slow downlink had leased 42 of 64 cells, 20 of 20 requests for 10 cells were refused.

**Cause.** A peer leaves the index if no free run is as long as its latest viewer's transfer.

**Fix.** That length is now the one that the peer's uplink needs for the piece, whatever the viewer's path. Without any such filter, a peer with a useless fragment would count as free, and its slot could not be claimed.

**Cost.** In `sim` with 8,000 viewers, two seeds, the servers' bytes rose from 6,240 to 6,269 MB and from 7,367 to 7,455 MB, of about 400,000 MB played.

**Second fix.** A viewer of a title with smaller pieces still missed a peer's last short run. Such peers now stay in the index of busy ones, which `Ranker.findBusyPeerWithWindow` searches before a list is refused.

**What remains.** A shard reads up to 2,048 such peers once in 10 ms ([leases-5](leases-5.md)), and otherwise about 64, so that a shortage of servers cannot overload it. Each repetition reads others.

**Tests.** `ShardAnswerTest.slowViewerDoesNotHideAPeersFreeWindow` and `titleWithLargerPiecesDoesNotHideAPeersFreeWindow`. The reproduction has no refusal.
