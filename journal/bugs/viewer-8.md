# viewer-8: an interrupt during the start deleted the intact cache

Status: fixed

Found by a model testing the SDK and `watch`. Of 150 pieces, 48 and 29 remained.

**Cause.** Any `IOException` counted as damage, also `ClosedByInterruptException`.

**Fix.** Only a failed verification deletes a piece or a manifest. An unreadable file is not held, and stays for the next start. An interrupted start throws `InterruptedIOException`.

**Test.** `ViewerCacheTest.interruptedVerificationDeletesNothing` failed without the fix. The script kept 150 of 150 pieces.
