# leftover-writes: trackers that still run after a restore acknowledge writes that are then dropped

Status: open

Found by a model reading [control-1](control-1.md). The earlier cluster keeps its quorum, and has no contact with the restored one.

**Why it stays open.** Its trackers receive exactly what they would without the restore, and must then accept writes. The restored cluster could call the addresses in its backup, which would help where the network allows it.
But restoring a backup on a spare machine would then stop the writes of production, withdrawals included.

**Changed.** `cluster init --from` lists the backup's trackers, and says to stop them. Followers that reach both report title writes, and [return a `peers off`](lost-policy.md).

**Test.** The expected failure `LostVersionsTest.clusterWhoseBackupWasRestoredElsewhereRefusesWrites`.
