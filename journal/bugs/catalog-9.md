# catalog-9: `keys generate` replaced a dangling link

Status: fixed

Found by a model that tried to break the fix of [linked-secret](linked-secret.md).

**Cause.** A link without a target counted as an absent file.

**Fix.** It is an error, since the target's volume may not be mounted.

**Test.** `KeyRingTest.secretIsWrittenThroughASymbolicLink` failed before the fix.
