# catalog-11: four hung files stop all copying after a restart

Status: fixed

Found by a model that tried to break the fix of [writes-11](writes-11.md). The server was ready, and copied no new title.

**Cause.** Those files counted as missing, and each blocked one of the four copying threads.

**Fix.** No copy starts before a scan has completed, nor for a file that blocks one.

**Test.** `ContentDirectoryTest.fileThatBlocksAScanEndsOnlyItsOwnReport` checks that such a file does not count as scanned, and `TitleSynchronizerTest.noCopyStartsForAFileThatIsNotScanned` that no copy starts for it. Each fails without its part.
