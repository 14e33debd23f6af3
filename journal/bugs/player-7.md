# player-7: QUIC's stream limit made a viewer accuse a healthy peer

Status: fixed

Found by a model testing the SDK and `watch`. The trace of [paths-1](paths-1.md) showed it too. Without a fault, 5 of 8 seeking viewers reported their peer as unreachable.

**Cause.** A source allows 32 streams, and by the counts raises that limit only when the last has reached it. An overlapping 33rd request failed at once. The first guess was a lost `MAX_STREAMS` frame, but it happens without loss.

**Fix.** The request waits for the limit to rise, within the transfer's usual timeout.

**Test.** `PeerPathsTest.requestsWaitForTheSourceToAllowMoreStreams` failed without the fix.
