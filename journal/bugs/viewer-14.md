# viewer-14: each resumed transfer kept a whole piece of memory

Status: fixed

Found by a model testing the SDK and `watch`. With 16 MB pieces at 128 kbit/s, `watch` ran out of memory in 70 s.

**Cause.** Each attempt allocated the whole piece, and stayed in the chain of segments.

**Fix.** A download starts with 64 KiB, and keeps only its received bytes once it has ended. That costs one copy for each interrupted transfer.

**Test.** `ViewerCacheTest.attemptsAtOnePieceKeepOnlyTheBytesThatTheyReceived` failed without the fix. In the script, `watch` survived 200 s and completed the response.
