# emptied-shard: a shard whose three trackers return from a lost history is emptied

Status: open

Found by a model [testing the founding](../testing-founding-and-upgrade.md). Each such tracker deletes its replicas, so the shard has no data and waits for `node recover`. `status` exits with 3 meanwhile.

**Why the holdings cannot be kept.** They belong to a history that the control group has lost, in which the same title ids may name other content. Sources report their holdings again.

**Why it does not start by itself.** A group with a discard marker is never created again, because its members may have changed. The control leader could force it once every host of its layout reports an empty replica.
But that layout has just been rolled back, so it may omit a running replica, and the result would be a second group. Only the operator knows all machines.

**Test.** The expected failure `RecoveryTest.groupWhoseReplicasWereAllDiscardedStartsAgain`.
