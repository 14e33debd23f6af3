# survivor-follows-retired: a survivor that restarts adopts the table of the trackers that it retired

Status: fixed

Found by a model [testing the fix of retired-quorum](../testing-retired-quorum-fixes.md). Tracker 1 acknowledged a write after `node recover 2 3`, and was killed. The other two started again and elected a leader.
When tracker 1 started, it discarded its replicas. `status` exited with 0 and showed three ready trackers, and the write was only in `diverged-ID`. No partition is needed.

**Cause.** The fix of [retired-quorum](retired-quorum.md) guards Raft's requests, but not the fetch of the control table. A tracker without a leader also asks its seeds, and took a retired seed's table for the cluster's history.

**Fix.** A tracker ignores the table of a node that its layout has removed, if that table is of an earlier epoch than its own. A forced recovery starts an epoch, and `node remove` does not, so a removal that a rollback has undone is treated as before.

**Cost.** After a rollback to before a forced recovery, a tracker that kept the later history does not follow a leader that this history retired. Empty its data directory.

**Tests.** `RetiredLeaderTest`, and `restore/survivor_restarts_beside_retired` with its variant.
