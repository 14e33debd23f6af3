# state-read-error: a read error at a viewer's start deleted its credential

Status: fixed

Found by a model looking for siblings of [viewer-8](viewer-8.md).

**Cause.** `StateDirectory` took any failure to read the credential or the map versions for damage, and replaced them.

**Fix.** Only a missing, oversized or garbled file is damage. After another error the viewer warns, plays under a temporary peer id and leaves those files alone. Refusing to start would have let one bad sector stop playback. If the error is permanent, every start has a new id until the file is deleted.

**Test.** Both cases of `StateDamageTest.readErrorAtAStartDoesNotEndThePeerId` failed without the fix.
