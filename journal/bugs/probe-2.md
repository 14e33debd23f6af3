# probe-2: a renewal failed for a group that gave no access

Status: fixed

Found by a model that tried to break [mixed-4](mixed-4.md), which caused it. An owner who was not root could not change a file of mode 0644 with the group root, in a private directory.

**Cause.** The command insisted on the group whenever that could read, although others could too.

**Fix.** It insists only if others cannot read.

**Test.** One case of `SecretGroupTest` fails without the fix. It needs root.
