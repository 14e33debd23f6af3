# ids-7: a deletion leaves a renumbered title's original file

Status: fixed

Found by a model that tried to break the renumbering of [K7](K7.md). The title had been published again before its server returned.

**Cause.** A server looked under the original id only for a title without a file.

**Fix.** A deletion covers the copies under all former ids, unless the title that has such an id now needs the same content.

**Test.** `TitleSynchronizerTest.deletionCoversTheFilesOfBothIds` fails without the fix. The reproduction passes.
