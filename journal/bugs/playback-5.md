# playback-5: a title in small pieces starves on a slow peer

Status: fixed

Found by a model testing playback. With pieces of 250 kB at 4 Mbit/s and a peer at 2 Mbit/s, a reader waited 37 to 48 s of 90 beside an idle server. No piece counted as late.

**Cause.** Sources were judged only by the deadline of 4 s, which a small piece meets at a fraction of the bitrate.

**Fix.** After 3 s of timely transfers below the bitrate, the next one is compared with a server from its start, as a late one is ([swarm-6](swarm-6.md)).

**Cost.** A viewer whose own downlink is near the bitrate now loses comparisons too ([paths-1](paths-1.md)).

**Test.** `SlowPathTest.smallPiecesDoNotKeepAPeerThatIsBelowTheBitrate` failed without the fix. In one run of the reproduction, the six readers waited 1 to 4 s.
