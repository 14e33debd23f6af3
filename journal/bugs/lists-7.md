# lists-7: NO_SOURCE although a peer's free window fits

Status: fixed

Found by a model testing the lists, as [core-11](core-11.md) with a peer. After a viewer with a slow downlink had leased 42 of 64 cells, 20 of 20 requests for 10 cells were refused.

**Cause.** A peer leaves the index if no free run is as long as its latest viewer's transfer.

**Fix.** That length is now the one that the peer's uplink needs for the piece, whatever the viewer's path. Without any such filter, a peer with a useless fragment would count as free, and its slot could not be claimed.

**Cost.** In `sim` with 8,000 viewers, two seeds, the servers' bytes rose from 6,240 to 6,269 MB and from 7,367 to 7,455 MB, of about 400,000 MB played.

**Second fix.** A viewer of a title with smaller pieces still missed a peer's last short run. Such peers now stay in the index of busy ones, which `Ranker.findBusyPeerWithWindow` searches before a list is refused.

**Third fix.** That search read up to 2,048 busy peers once in 10 ms ([leases-5](leases-5.md)), and otherwise about 64, because nearly every busy peer has a useless fragment. So a shard that refused many lists missed the one useful window.
Each range in the index now has its peer's longest free window, and each node a bound on those below it (`FreeWindow`). A hopeless search ends at the root, so the short search is gone. A range takes 4 more bytes.

My first bound was the window's bytes alone. Beside 3,000 peers whose fragments fitted the piece but not the setup and the guard, the search still ended at its limit. With the duration too, those are skipped.
Like every search, it gives up after 2,048 peers that fit but are unsuitable for another reason.

**Tests.** `ShardAnswerTest.slowViewerDoesNotHideAPeersFreeWindow` and `titleWithLargerPiecesDoesNotHideAPeersFreeWindow`. The reproduction has no refusal. `peersLastFreeWindowIsFoundRightAfterRefusals` fails without the third fix.
