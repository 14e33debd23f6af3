# foreign-watermark: one tracker's watermark vouches for another's old disk

Status: fixed

Found by a model [testing the fix of K12](../testing-replication-fixes.md), which caused it. An old copy of tracker 2's disk was restored at the path where tracker 3 had had its data, as on a spare machine that has not rebooted since.
Beside the dead tracker 1, it elected a leader with the lagging tracker 3, and five acknowledged writes were lost with one old disk.

**Cause.** A watermark was named by the data directory's path and the group. Tracker 3's was older than the copy, and named tracker 2's incarnation, as it names every member's.

**Fix.** The file's name includes the node id. A watermark of another cluster names none of this cluster's incarnations, and so was already ignored.

**Tests.** `RestartTest.copyAtTheFormerPathOfAnotherNodeWaits` and `restore/restart_beside_dead_tracker:other_path`.
