# Independent test of founding, rollbacks and the upgrade

A model that wrote none of the code tried for an hour to lose an acknowledged write, get a wrong answer, stop a viewer or leave an operator stuck.
It read the documents and the control plane's code, and ran real processes through the [system tests'](../system-tests/README.md) harness, one core for each cluster.
Each find with a test repeated, and passed with `--control`. Fixed ones were run again, and most fixes were then tried with other inputs.

## Finds

| Id | Kind | What happened | System test | State |
|---|---|---|---|---|
| forked-log | Loss | A tracker returned after a rollback of the other two disks. Its copy was set aside, but its Raft log matched by term and index. When it later led, the cluster reverted to the lost history | `restore/returning_replica_keeps_lost_log` | Fixed |
| stale-copy | Loss | Emptied founders formed the control group from an old copy, unasked, while a member with a later one was down | `restore/empty_founders_adopt_stale_copy` | Fixed |
| late-old-tracker | Loss | A removed or newly added tracker of dc6fd203 acknowledged withdrawals after the migration, and no follower got them | `restore/earlier_release_writes_after_upgrade` | Fixed |
| equivalent-guard | Loss | A delayed registration under a decomposed name revived a title that was deleted under the composed name | `catalogue/delayed_publish_revives_equivalent_name` | Fixed |
| reused-request-id | Loss | A script that reused one request id got 200 for writes that had no effect | `control/reused_request_id_drops_write` | Fixed |
| mixed-jars | Availability | Extracting the archive over dc6fd203's, the only documented command, ran a mix of both releases' modules | None; by hand | Fixed: the launcher refuses it |
| upgrade-window | Availability | 45 s after the trackers' upgrade, dc6fd203's server was not ready, and new titles and undos did not play | `restore/upgrade_leaves_earlier_servers_not_ready` | Fixed |
| lost-first-map | Availability | After a rollback to a time without maps, viewers got `MAP_BEHIND` until the next push | `restore/rollback_before_first_map_strands_viewers` | Fixed |
| [partial-outage](bugs/partial-outage.md) | Availability | A tracker kept a shard whose port or replies were blocked | `load/partial_datagram_outage_keeps_shard` | Fixed |
| [tracker-clock](bugs/tracker-clock.md) | Availability | A tracker 2 hours ahead refused every viewer, and reported ready | `field/tracker_clock_ahead_reports_ready` | Fixed |
| [waiting-control](bugs/waiting-control.md) | Availability | Since the fix of stale-copy, `status` reports ready while the control group waits for a member and refuses writes | `restore/empty_founders_adopt_stale_copy:status` | See its page |

All came from directed scenarios, and none from the random schedules. Those stop no tracker across a rollback, which both worst finds need.
A first test of late-old-tracker passed wrongly: it asked only the account service, which learns of a withdrawal from the trackers' 410. The server still delivered.

## Limits that remain

- If two histories meet while there is no control leader, or in a `node recover`, the earlier one can win. The writes since the rollback then go to `diverged-ID`, and `status` names it.
- A shard whose three trackers all return from a lost history is emptied, and needs `node recover`.
- A seventh random schedule restarted a survivor right after a `node recover` that forced no group. Its groups waited for the retired member, as in [K12](bugs/K12.md). In a directed run, repeating the command repaired them.
- A map push that reuses both headers of one that is over eight pushes old, with another body, gets the earlier result.
- Servers and account services of dc6fd203 report no divergence until their own upgrade.
- A server with a wrong clock that restarts while no tracker answers refuses viewers, as the documents say.

## What held

| Area | Tried |
|---|---|
| Random schedules | Six runs of 4 to 7 minutes on 3 or 4 trackers, with policy writes and map pushes in flight: emptied and rolled-back disks on some or all, forced recoveries, replacements, and restores. The checks were every acknowledged write, agreement of all trackers, and a map version that never falls. Where several disks were lost, writes of the last 1.5 s were exempt |
| `cluster init` | Concurrent, repeated, and interrupted by kills and erased disks; differing seeds, shard counts and cluster ids; truncated and foreign files; 40,000 titles; ten backups and data directories of the three releases; an operator's clock 8 years ahead, then a second restore |
| Leftover trackers | Two of five returned after a restore, during a rolling restart and a disk replacement. Writes were refused until they stopped, and a viewer played throughout |
| Rollbacks | With a tracker outside the control group down, and its `diverged-ID` restored on a spare; to disks from before the upgrade and a `shard grow` |
| Write headers | 20 write routes without them, none of which ran; retries on each tracker; a retry with another body |
| Upgrade | Both releases' commands against both releases' trackers; a downgrade before the migration; drains, emptied disks and a forced recovery between two releases; two kills of all trackers around the migration of 10,000 titles; old followers with lost writes; a cold start on the data of running 33d20ae and ec8b68cd clusters |
| Backups | The unit's command as an unprivileged user from the archive, retention among over 100 files, and a paused tracker |
| Passes | Manifests and pieces of two titles with one id, from both servers, before and after the import; a viewer's cache across that reuse |
| Clocks | Servers and account services from 1970 to 100 days ahead, viewers 400 days off in each direction |
| Names | Seven names in NFC and NFD for `watch`; some for `explain`, `title split`, `copied_titles`, `--each` and a tracker outage |
| Renewals and URLs | A proxy's 302, 401, 403, 404 and 502 whose bodies quote the token; tokens in the user, path and query |
| Saved titles | Eight HLS and DASH layouts, with byte ranges and periods that share a file, compared with their sources |

## Not covered

The timer under a real systemd, and the alerts in Prometheus. Power loss, since a killed process keeps its unsynced writes. Holdings and slots across rollbacks.
More than 16 control leaders during a tracker's absence. ALTO subscriptions and key rotation across a restore. Load beyond a few viewers.
