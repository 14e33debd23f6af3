# mutual-retirement: two clusters remain after both sides of a partition have removed each other

Status: open

Found by a model [testing the fix of retired-quorum](../testing-retired-quorum-fixes.md). Tracker 1 was cut off, and ran `node recover 2 3` against the runbook, since those still ran. They replaced it with tracker 4 and `node remove 1`.
After the partition, all four stayed ready, and each side had a write that the other lacked. `status` on the majority exited with 0.

**Cause** (from reading). Each side refuses the other's requests as a retired node's, among them those that would stop its replicas.

**Why it stays open.** No fix was tried. Either side has acknowledged writes, and an operator has chosen each. The later epoch could win, or both could refuse writes and say so in `status`.

**Test.** The expected failure `restore/both_sides_retire_each_other`.
