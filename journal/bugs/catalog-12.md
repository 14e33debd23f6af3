# catalog-12: a renewal dropped access by an ACL

Status: fixed

Found by a model that tried to break the fix of [catalog-1](catalog-1.md). A service also lost a secret that it read by mode 0644 in a private directory.

**Cause.** That fix copied only the owner and the group's permission.

**Fix.** The new file starts as a copy of the old one, with its attributes. It gets mode 0600 only if both the file and its directory were open to everyone.

**Test.** `KeyRingTest.updatedSecretStaysReadableForOthersOnlyInAPrivateDirectory` failed before the fix. Only the reproduction covers an ACL, which Java cannot set on Linux.
