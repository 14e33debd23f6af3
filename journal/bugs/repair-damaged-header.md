# repair-damaged-header: a full server never repairs a title file whose first block is damaged

Status: fixed

Found by a model [testing the operator's fixes](../testing-operator-fixes.md). With the first 4 KiB of a file zeroed and no space for a second copy, every retry logged "has less than 284108952 bytes free".

**Cause.** The [repair in place](repair-needs-second-copy.md) overwrites only a file that it can identify, by its stored manifest or by all its content. One block holds both the manifest and the start of the first piece.

**Fix.** A damaged file of the expected size also counts as a copy if most of its pieces match the manifest. An intact file of another title is still never overwritten.
If no more than half match, as with this damage in a title of two pieces, nothing identifies the file. It is then kept, as the manual promises, and `SowatchFailedTitles` asks for space.

**Test.** `TitleCopierTest.fileWithoutAHeaderIsRepairedInPlaceOnlyIfMostPiecesMatch`.
