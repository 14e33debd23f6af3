# catalog-1: a renewal by root made a secret unreadable for its service

Status: fixed

Found by a model testing key rotation with services of another user. `keys add` and `token server` exited with 0, the services kept the old content, and their next start failed with "permission denied".

**Cause.** The atomic replacement created a file of root with mode 0600.

**Fix.** The commands keep the owner and the permissions ([catalog-12](catalog-12.md)). If they may not, they fail and change nothing.

**Test.** `KeyRingTest.updatedSecretKeepsItsOwnerAndGroupAccess` failed before the fix.
