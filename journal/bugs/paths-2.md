# paths-2: on a downlink below the bitrate, comparisons discarded healthy peers

Status: fixed

Found by a model testing unequal paths. At 2.5 to 3.5 Mbit/s, peers supplied 65 of 129 pieces, against 89 of 135 at ec8b68cd. It came with the fix of [swarm-6](swarm-6.md).

**Cause.** One check of 250 ms judged a source, also when a comparison or a second transfer had taken its share of the link. All 12 viewers also discarded their peer during the first piece, before the link was measured.

**A failed attempt.** No verdict was given during a comparison, or for 1 s after it. Peers then supplied 47 of 123 pieces: the other two triggers remained.

**Fix.** On a slow link, a transfer is kept for 2.5 s after it last had two thirds of an equal share, unless only a replacement could meet its deadline. Until the link is measured, the previous slow source stands for it. Comparisons still find a link that is really faster.

A kept first transfer then overran its lease's window twice, which accused the peer. The first such overrun now measures the link, so that the viewer asks for whole slots.

**Cost.** A source that really collapses keeps an already late piece up to 2.5 s longer.

**Measured.** Peers supplied 50 of 125 pieces before, 108 and 114 of 134 with parts of the fix, and then 132 of 132. The reproductions of swarm-6, swarm-7, playback-5 and playback-6 pass. In `sim` at scale 0.005, `slow-downlinks` and `mass-departure` have the same server share as before, and no late piece.

**Tests.** `SlowPathTest.peerThatAComparisonSlowsDownIsKept` and `firstPiecesOnASlowDownlinkBlameNoPeer` failed without the fix.
