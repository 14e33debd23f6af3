# mixed-4: two more renewals locked a service out of its secret

Status: fixed

Found by a model that tried to break [catalog-12](catalog-12.md). `token --output` exited with 0 in both cases.

**Causes.** A file of mode 0644 counted as public although a directory further up was private. And `Files.copy` ignores a failure to set the group, as for an owner who is not in it.

**Fix.** Every directory of the path counts. If the group can read the file and cannot be kept, the command fails and leaves the file.

**Test.** `KeyRingTest.updatedSecretStaysReadableForOthersBelowAPrivateDirectory` fails without the fix. So does one case of `SecretGroupTest`, which needs root.
