# Testing the fixes of file copies, backups and failover

A model that had not written them tested [the rule for files outside the log](file-copies.md), the fixes of backups, and the admin client's probes. It used the real programs on four busy cores. Each script ran once in each configuration.

## Finds

| Bug | On 92c502a9 |
|---|---|
| [silent-tracker-stalls-copies](bugs/silent-tracker-stalls-copies.md) | The script passes, so it was a regression |
| [probe-cancels-upload](bugs/probe-cancels-upload.md) | No probes, so it was a regression |
| [removal-leaves-one-zone](bugs/removal-leaves-one-zone.md) | A removal waited for no manifest or tree |

All three are fixed, and their scripts passed with and without the trigger afterwards. So did `origins/random_replacements` and `restore/init_outlasts_its_timeout`, with theirs.

## What held

- `origins/upgrade_moves_block_hashes`: five trackers in zones a, a, a, b and c upgraded from 92c502a9 with 300 titles. Both releases' `status` exited with 0 within 12 s of each restart, every tracker served the sampled files, and each tree ended in three zones.
- `origins/backup_lacks_manifest_beside_dead_tracker`: the command wrote the other 49 manifests, named the title and exited with 1.
- `maps/removed_tracker_counts_its_disk` passes, and fails on 92c502a9.

## Review

| Subject | Verdict |
|---|---|
| `OriginBackupTest`, `MetadataDurabilityTest`, `foundingRouteRefusesATruncatedBackup`, `oldRequestIdWithAnotherBodyIsRefused` | Each test fails on 92c502a9 |
| `backupSucceedsOnceTheTitleWithADamagedManifestIsReplaced` | On 92c502a9 its first wait fails, since nothing notices the damage. If a backup reads the file first, the last wait fails, so both are tested |
| `trackerWithoutALeaderTakesNoMapOfAnotherHistory` | It does not compile on 92c502a9. It fails if `MapSynchronizer` omits the term |
| `trackerThatMissedThePreviousVersionDoesNotCompareWithAnOlderOne` without history copying | As strict: the gap still exists until a pass has filled it, and the assertions are the same |
| `DrainCompletionTest`, `AdminClientTest`, `PeriodicBackupTest`, `MembershipFaultTest` | They only gained checks |
| Backups are not encrypted | Holds. The bug was a false statement, and a rotation would make the backups unreadable |
| Backups have no trees | Holds. They can be computed again, and `status` names the titles |
| "A removal waits for every remaining tracker" | Too strong, since it skips a silent one. Corrected |
| [stalled-move-limit](bugs/stalled-move-limit.md), [unstarted-voter](bugs/unstarted-voter.md) | Only read, and `ReplicaPlannerTest` run. No fault found |

`MembershipFaultTest` passed three times on overloaded cores, and no cause of its timeout was found. The margin is small: a status waits 1 s for dead trackers and then up to 3 s for a commit or for the copies, and the client's timeout is 5 s. Its waits for a status try again after a timeout.

## Untried leads

- If the only copy of a file gives a read error, its tracker answers 503, so a new tracker is not ready until that title is published again or deleted.
- After a restore, each start of a tracker asks every peer for every lost tree before it is ready. That was not timed with 40,000 titles.
- A tree that is registered after its title is noticed only by a full scan, up to a minute later. Until then `status` can be ready with two copies.
