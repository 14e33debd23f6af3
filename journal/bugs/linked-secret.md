# linked-secret: `keys remove` replaced a symbolic link, and left the key in its target

Status: fixed

Suspected from the code by a model testing publishing, backup and restore, and reproduced in a test. A tracker that read the target would keep accepting the removed key.

**Cause.** The atomic replacement renamed over the link.

**Fix.** Every secret file is replaced at its real path.

**Test.** `KeyRingTest.secretIsWrittenThroughASymbolicLink` failed before the fix.
