# viewer-7: a starved reader got no second slot on a long path

Status: fixed

Found by a model testing the SDK and `watch`. A 6 Mbit/s title got 3.15 Mbit/s at a round trip of 400 ms.

**Cause.** One more transfer was tried only if each ran at the slot rate.

**Fix.** It is also tried if all would be on time, or if the present ones do not carry the bitrate.

**Test.** `SlowPathTest.readerThatTheRoundTripLimitsGetsMoreSlots` failed without the fix.
