# paths-1: comparisons disturbed small pieces on a downlink near the bitrate

Status: open

Found by a model testing the fix of [playback-5](playback-5.md), which caused it. Viewers lost 36 comparisons a minute, and beside nearer servers the share of healthy peers fell from 86 to 40%.

**First fix.** A shortfall must last 3 s with little buffered, each lost comparison doubles the wait for the next, and a source is discarded only if the request was 1.5 times as fast as all transfers together. That gave 81%, and the reproduction asks for 85%. The model showed nothing more, because it shares a link equally.

**The other causes,** from a log of each check and verdict on real processes:

| Cause | Fix |
|---|---|
| The link's rate was one transfer's times their number, up to 1,680 B/ms on a link of 560. Slots rose to 7, mostly on servers, and the link counted as fast | Below the slot rate, the bytes of all transfers are counted |
| A transfer that a comparison or another transfer had displaced was judged slow or silent, or lost a comparison | It gets time to recover ([paths-2](paths-2.md)), and is not compared meanwhile |
| The rate to beat was the latest sample's, which could include a pause | It is the shortfall's best, up to 1.5 times the latest |
| The 33rd request on a QUIC connection failed | [player-7](player-7.md) |

**A failed attempt.** With true rates, a second transfer no longer gained the required 40%, and readers with 12 to 20% to spare waited 5 to 9 s a minute. Accepting any gain that reached the bitrate did not help, since the first samples overlap only partly. Below the bitrate, a second transfer of small pieces now needs a gain of 5%, and 11 of 12 such readers waited 1.4 to 4 s.

**A regression.** The overstated rates had also hidden a second connection's slow start. At a round trip of 400 ms, two of three readers stayed on one slot again ([viewer-7](viewer-7.md)), in one of two runs. One more transfer now gets 6 s before it is judged, and no further one is added meanwhile.

**Cost.** An added slot may be a server's.

**Measured.** Peers supplied 73% before, and 82 to 98% in ten runs of intermediate versions. The last version gave 94 and 95% on three cores of its own, and 84.5%, a failure, when they were shared with four other clusters.

**Open.** A nearer server can still starve a peer's transfer until its piece is at risk, and the viewer then avoids that peer for 30 s.

**Tests.** In `SlowPathTest`, `peerThatAServersSlotStarvesIsKept` is an expected failure. `nearServerThatMerelyFinishesFirstDiscardsNoPeer` and `unequalSharesOfAFullDownlinkDoNotAddSlots` failed without their parts. `smallGainKeepsASecondTransferOnlyBelowTheBitrate` checks the gain. The two changes to comparisons have only the reproduction.
