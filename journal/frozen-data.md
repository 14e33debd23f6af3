# Data that a release stored

**Problem.** The stored-data test opened one tracker with one title. It had no holdings, leases or snapshots, and had been regenerated twice when formats changed, so it
proved nothing about an upgrade.

| Option | Why not |
|---|---|
| Build the old commit in CI and generate afresh | Minutes of CI, and the old build's dependencies must stay available |
| Byte samples of each record, decoded by unit tests | Misses what only a whole start does: recovery, snapshot plus log tail, membership |
| Loose files in the tree | 6 MB of Raft segments, and an edit to one is easy to miss |
| **One archive with a checksum, opened by three real trackers** | Chosen: 673 KB, 5 s |

The data came from the released commands, with scripted peers over the JSON exchange. Every process was killed with SIGKILL while three leases were held.
Snapshots were forced with `snapshot_threshold_mib: 1` and churn. Two peers are only in the snapshots; the third, the last title and all leases are only in the log after them.
The expected values are the released trackers' own audits. The generator is not kept, so that nobody runs it again.

Two things would have made the test expire. Stored credentials end, so they are verified at a fixed instant and the test issues new ones from the stored ring.
An inherited lease ends 30 s after an election, so the audits come first.

## Release dc6fd203

Its set was frozen from that release's own build, to guard the removal of the merging code. The cluster lost its disks twice, so that it has renumbered titles, a record and files that only followers have, and a set-aside founding.
The test starts real servers and an account service on it, not only the trackers. That found a bug at once: while an unrelated title was diverged, a server did not rename a renumbered title's file, so its only copy did not play.
