# paths-2: on a downlink below the bitrate, comparisons discard healthy peers

Status: open

Found by a model testing unequal paths. At 2.5 to 3.5 Mbit/s, peers supplied 65 of 129 pieces, against 89 of 135 at ec8b68cd, and each viewer waited about 3 s more in 80 s. It came with the fix of [swarm-6](swarm-6.md), which stays because that bug made every piece late.

**Cause.** A comparison takes the compared transfer's share of the downlink, and the next check judges its source slow.

**A failed attempt.** No verdict was given during a comparison, or for 1 s after it. In one run on busy cores, peers then supplied only 47 of 123 pieces, so it was removed.

**Test.** `SlowPathTest.peerThatAComparisonSlowsDownIsKept` is an expected failure.
