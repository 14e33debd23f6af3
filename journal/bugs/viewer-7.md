# viewer-7: a starved reader got no second slot on a long path

Status: fixed

Found by a model testing the SDK and `watch`. A 6 Mbit/s title got 3.15 Mbit/s at a round trip of 400 ms.

**First cause.** One more transfer was tried only if each ran at the slot rate. It is now also tried if all would be on time, or if the present ones do not carry the bitrate. That passed its test, whose transfers have no slow start, but the real programs still got 2 to 9 Mbit/s, mostly about 3.

**Further causes,** from a log of each sample and verdict on real sockets:

| Cause | Fix |
|---|---|
| The second transfer needs a new connection. Its low rate replaced the good sample for two transfers, and the viewer went back to one for 60 s | The probe keeps a decaying maximum |
| Only one idle connection to a source was kept, so parallel transfers kept starting anew | Up to one for each slot is kept |
| A paced sender's rate does not grow 1.6 times between checks, so a new connection was judged slow a round trip before its end, and replaced by another new one | Above a round trip of 200 ms, a transfer whose bytes fit slow start is kept |

**Failed attempt.** Ignoring the sample of each connection's first transfer gave 3.3, 6.3 and 10.8 Mbit/s: the resumed rest of a cancelled transfer was as misleading.

**Test.** `SlowPathTest.readerThatTheRoundTripLimitsGetsMoreSlots` and `slowStartOfASecondTransferDoesNotHideItsGain`, `DownloaderTest.parallelDownloadsKeepTheirConnections` and `DeadlineMonitorTest.keepsPacedSlowStartOnALongPath` failed without their fixes. With the first two fixes of the table, the reproduction got 10, 20 and 22 Mbit/s.
With all three it got 8, 10 and 11, on a busier machine.
