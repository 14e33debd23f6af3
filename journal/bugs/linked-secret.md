# linked-secret: `keys remove` replaced a symbolic link, and left the key in its target

Status: fixed

Suspected from the code by a model testing publishing, backup and restore, and reproduced as catalog-2 by one testing key rotation: a tracker that read the target kept accepting the removed key.

**Cause.** The atomic replacement renamed over the link.

**Fix.** The commands replace a secret at its real path, and refuse a device or directory. My first fix was in the function that the viewer's state directory uses too, which must not follow links; the second finder pointed that out.

**Test.** `KeyRingTest.secretIsWrittenThroughASymbolicLink` failed before the fix.
