# pace-1: small pieces were paced above a slow downlink's rate

Status: fixed

Found by a model testing the fix of [watch-3](watch-3.md), which caused it. On a link of 2 Mbit/s, the limit was 3.8 Mbit/s with pieces of 32 KiB, and 2.5 with 64 KiB.

**Cause.** A body's rate left out only its first HTTP chunk, but the rest of that chunk's TLS record had arrived with it.

**Fix.** It leaves out a whole record more, so it is a lower bound. The reproduction's median rates are 1.3 to 2.0 Mbit/s, and that of watch-3 still passes.

**Test.** `DownloaderTest.chunksOfOneTlsRecordGiveNoArrivalRate` failed without the fix.
