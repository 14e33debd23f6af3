# ids-6: one unreadable file leaves other renumbered titles without a server

Status: fixed

Found by a model that tried to break the renumbering of [K7](K7.md). 5 of 19 intact titles had no server.

**Cause.** The exception ended the loop over all files, in the same order at each retry.

**Fix.** Each file fails alone.

**Test.** `TitleSynchronizerTest.unreadableFileDelaysNoOtherRenumberedTitle` fails without the fix. The reproduction passes.
