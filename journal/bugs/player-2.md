# player-2: short titles shrank the cache

Status: fixed

Found by a model testing the SDK and `watch`. Of 36 clips of 2.2 MB, a cache of 100 MB kept 55 of 79 MB.

**Cause.** A title's last piece counted as a whole one.

**Fix.** It counts with its length, and at least 16 KiB for its directory and manifest.

**Test.** `PieceInventoryTest.lastPieceCountsWithItsOwnLength` failed without the fix. The reproduction keeps all clips.
