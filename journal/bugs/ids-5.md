# ids-5: a hung file of a renumbered title stops a server's copies and deletions

Status: fixed

Found by a model that tried to break the renumbering of [K7](K7.md).

**Cause.** The planning thread read the file.

**Fix.** Another thread does, and the planning thread waits at most 1 s for it. The same applies to the cleanup of retained and partial files, which has no test of its own.

**Test.** `TitleSynchronizerTest.hungFileOfARenumberedTitleDelaysNoDeletion` fails without the fix. The reproduction passes.
