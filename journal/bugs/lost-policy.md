# lost-policy: a restore or a rollback loses writes to the policy and the maps, and turns peers on

Status: open

Found by a model reading the journal. A restore went back to the backup's policy and maps without a word, so a later `peers off` or lower `rollout` was undone for all viewers.

**Cause.** Only the trackers' disks and the backups have the policy and the maps.

**First fix.** Followers stored the times and values of `peers` and `rollout`, and trackers applied a returned restriction. Other levers, `--title` and `--isp` were still lost. A restriction from a follower with an old disk also outlasted the later lost write that had lifted it.

**Fix.** Followers store [every write to the policy](../policy-copies.md), in order. `status` warns of lost ones, and `policy diff`, `import` and `discard` resolve them. A cluster's latest lost write to a subject applies meanwhile if it restricts peers.
A backup has the time at which it began, and `cluster init` prints it.

| Option | Why not |
|---|---|
| Order by revisions | They repeat after a rollback, and any write after a restore exceeds all lost ones |
| Always restore with peers off | The servers would carry all viewers just after an outage, and a rollback would not be covered |
| Give followers the maps too | A map can take hundreds of MB, so 3,000 followers would download up to a terabyte for each push. Its source is the operator's file or an ALTO server, and a restored subscription fetches it again |

**Open.** A map push after the backup is lost, and must be repeated from its file. A policy write that no follower had polled is an [uncopied write](uncopied-write.md).

**Tests.** `LostPolicyTest`. `mapPushAfterTheBackupOutlastsARestore` is the expected failure.
