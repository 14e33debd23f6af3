# overwritten-file: a server uploads another title's bytes until its next scan

Status: fixed

Recorded as a limit of [pass binding](../pass-binding.md), and reproduced in a unit test. A title's file was overwritten by hand with another's of the same size. Viewers would have rejected the pieces.

**Cause.** An upload was checked against the hash in the same file.

**Fix.** If the file's stamp has changed since the scan, its manifest must still have the scanned digest.

**Cost.** One `stat` for each piece that is hashed before an upload.

**Test.** `ContentDirectoryTest.fileThatAnotherTitleOverwritesIsNotServedBeforeTheNextScan`.
