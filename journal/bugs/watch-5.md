# watch-5: `watch` did not count the piece that a player was waiting for at Ctrl-C

Status: fixed

Found by a model testing `watch`. After a stall of 15 s it printed "0 late".

**Cause.** A piece that never arrives is counted when its reader ends, and the statistics were printed before that.

**Fix.** They are printed after the viewer has closed.

**Test.** `DeliveryTest.watchCountsThePieceThatAPlayerAwaitsAtTheEndAsLate` fails without the fix.
