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

**Narrowed: one transfer starves another.** The viewer then avoided a healthy source for 30 s, and the piece was often late. With BBR, a QUIC peer starves a server's transfer more often than the reverse. Prefetches now yield to a transfer that is below its share and would miss its deadline: none starts, and running ones are interrupted if the deadline cannot wait. It is judged after up to 1 s alone, while a replacement still has 0.9 s to spare. The short silence timeout also counts an incomplete TLS record, which takes 90 ms on a shared link.

Twelve readers played 4 Mbit/s for 90 s on downlinks of 3.5 to 4.7 Mbit/s, with pieces of 64 kB to 1 MB, a near server and a peer 80 ms away. One run for each row:

| Version | Reports of peers, of the server | Late pieces | Waits |
|---|---|---|---|
| Before | 8, 30 | 25 | 149 s |
| No new prefetch beside a starved transfer | 7, 7 | 10 | 129 s |
| With interruptions too | 4, 6 | 7 | 126 s |
| Only on short paths ([pace-2](pace-2.md)), as it is now | 8, 4 | 11 | 124 s |

Peers supplied 65 to 66% in each. So fewer pieces are late and servers are kept, but the real programs show no clear gain for peers. Extending the grace to complete pauses kept no further peer in the model, and delayed a dead one's replacement, so it was removed.

**Pacing.** Netty 4.2.21 did not pace QUIC, which BBR expects. On 4.2.22, a reader played 4 Mbit/s in pieces of 1 MB for 48 s from a peer and a server, 25 ms away, with 96 kB of queue:

| Downlink | Peer's share, unpaced and paced | Late pieces | Dropped packets | Queue delay, p95 |
|---|---|---|---|---|
| 4.4 Mbit/s, first run | 87%, 90% | 1, 1 | 0, 0 | 91, 58 ms |
| 4.4 Mbit/s, second run | 96%, 92% | 0, 0 | 0, 0 | 92, 79 ms |
| 20 Mbit/s | 86%, 88% | 0, 0 | 755, 49 | 27, 12 ms |

Pacing is on, for its losses and delay. It lowers a peer's peak on one core from 517-567 to 472-479 Mbit/s. It changed neither the share nor the late pieces, so it was not this bug's cause.

**Open.** If the deadline leaves no time for that test, the path is long, or the transfer pauses completely, its source is still replaced and avoided. In the last run, 9 late pieces and 6 of the 12 reports were at 1 MB, where two pieces at once fill the deadline.

**Why it stays.** The rules above took late pieces from 25 to 11 and waits from 149 to 124 s, but left the peers' share at 65 to 66%. Pacing and a longer grace changed nothing, and keeping a paused source would delay the replacement of a dead one. The expected failure still fails in 0.4.0, with one suspected peer.

**Cost.** The downlink can be idle for 1 s beside a source that is really slow. An interrupted prefetch from a server needs a new connection.

**Tests.** `StarvedTransferTest.starvedPeerIsKeptIfTwoPiecesFillTheDeadline` is an expected failure. In `SlowPathTest`, `peerThatAServersSlotStarvesIsKept`, `nearServerThatMerelyFinishesFirstDiscardsNoPeer` and `unequalSharesOfAFullDownlinkDoNotAddSlots` failed without their parts, as did `peerThatAServerStarvesIsKept` and `serverThatAPeerStarvesIsKept` in `StarvedTransferTest`. `smallGainKeepsASecondTransferOnlyBelowTheBitrate` checks the gain. The changes to comparisons and to the silence timeout have only the reproductions.
