# playback-6: a distant server lost every comparison with a slow peer

Status: fixed

Found by a model testing playback, as another trigger of [swarm-6](swarm-6.md). With a near tracker and a server 150 ms away, three viewers stayed on a peer of 2.5 Mbit/s, and 21 of 21 pieces were late.

**Cause.** A comparison lasted six round trips to the tracker, so it cancelled the server in slow start.

**Fix.** Each TCP connection takes the shorter of its two handshakes as its round trip. A comparison goes on for up to ten of those. A full downlink lengthens a handshake too, so it ends as before once it has delayed the other transfer by 200 ms.

**Test.** `SlowPathTest.serverBeyondTheTrackersReplacesASlowPeer` failed without the fix. In one run of the reproduction, none of 53 pieces was late.
