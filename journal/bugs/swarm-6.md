# swarm-6: a slow first piece excused a slow peer

Status: fixed

Found by a model testing transfers between viewers and servers. 20 of 20 later pieces were late.

**Cause.** The downlink is estimated from completed transfers, so the slow peer kept confirming the estimate by which it was judged.

**Fix.** `ServerComparison` asks a server for the rest of a late piece beside the running transfer, and keeps it if it is 1.5 times as fast. Switching without a comparison would take really slow viewers from their peers. A budget limits the cost; `SlowPathTest.comparisonsTakeLittleOfASlowDownlink` bounds it at 8%. The bytes of a lost comparison are not reported to trackers.

**Test.** `SlowPathTest.slowFirstPieceDoesNotExcuseASlowPeer` failed without the fix. Its first version, whose peer also held the first piece, passed without it.
