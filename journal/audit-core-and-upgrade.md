# An audit of the trackers' core, the upgrade and restores

**Problem.** Release 0.5.0 changes the trackers' threads, overload control and placement, and must take over from 92c502a9 one process at a time. A model that wrote none of it read those changes, and checked recorded histories against the promises at 40dffb7d.

**Result.** No run lost an acknowledged write, or broke one of the five promises. It found three bugs that 92c502a9 does not have. Their pages describe the later fixes.

| Bug | With the trigger | Without it | 92c502a9 |
|---|---|---|---|
| [pinned-split-merged](bugs/pinned-split-merged.md) | Failed 2 of 2 | Passed | Passed |
| [server-delay-overload](bugs/server-delay-overload.md) | Failed 3 of 3 | Passed | Passed |
| [mixed-seeds-init](bugs/mixed-seeds-init.md) | Failed 2 of 2 | Passed | Is the control |

The first control of pinned-split-merged only raised `admission_limit`. It failed too, while two clusters shared two cores, so the control now leaves the other viewers out.

## Viewers and servers

These runs used the [extended audit](../system-tests/audit/README.md), with 300 viewers on real trackers and three cores.

| Run | Seed | Faults | Exchanges | Lists | Audits of holdings | Violations |
|---|---|---|---|---|---|---|
| Four trackers, with splits, added shards, replacements, a blocked map and disk faults | 901 | 12 | 195,025 | 21,518 | 8,726 | 1 `recovery` |
| Relays, with one of three trackers on 92c502a9 throughout | 902 | 10 | 80,103 | 11,618 | 3,689 | 1 `availability` |
| The same with two on 92c502a9 | 904 | 10 | 75,369 | 10,864 | 3,921 | 0 |
| `key_rotation_audit`: three rotations during failovers, with a thread for each shard | 903 | 7 | 84,946 | 12,963 | 3,849 | 0 |

No listed source had been silent for over 15.0 s. Neither violation shows a broken promise:

- **`recovery`** followed two power losses in a row. Another cluster had just started on the same cores, and the audit's trackers have a lower priority. The same fault passed with seed 903.
- **`availability`** was a gap of 33.9 s from the previous fault, which takes the quorum. The new leaders refused joins with `OVERLOADED` for about 5 s, so the probe's gap reached into the next fault.

## Operators

`audit/operator_audit` is new. Its writers publish, move, replace, withdraw and delete titles, revoke users, and change the policy and costs, through random trackers. They also repeat earlier requests.
The cluster upgrades from 92c502a9 and rotates its key meanwhile, with a fault and a backup after each step. Each read, and each restored backup, must have a state from its own time.
After the last restore, `catalogue import` must bring back the final titles, origins and revocations.

| Seed | Trackers | Faults | Acknowledged writes | States checked | Restores | Violations |
|---|---|---|---|---|---|---|
| 1, before the disk faults were added | 3 | Kills of one and of all, pauses | 1,151 | 17,754 | 3 | 0 |
| 2 | 4 | Also full, frozen, emptied and old disks | 1,648 | 51,563 | 3 | 0 |
| 3, with followers that stay on 92c502a9 | 3 | Random ones, and an emptied disk | 1,115 | 21,418 | 1 | See below |
| 4 | 5 | As with seed 2 | 1,863 | 65,410 | 3 | 0 |

Followers of 92c502a9 store no origins and confirm no revocation. So that import left the lost titles without origins, and warned of it, and `status` named both followers. Every other state was right.

`control/all_trackers_change_addresses` passed too: four trackers restarted together on new addresses, on each other's, and with one emptied disk.

## Not covered

- Hashes, transfers and real viewers (B1, C3, C12 and the V rows). The servers and account services of the operators' audit had no titles on disk.
- Everything that needs scale: B6 to B8, C15, C17, automatic splits, and offloading at real rates.
- Forced recoveries, wrong clocks, ALTO feeds, block hashes, and restores from a directory.

## Untried leads

All are from reading.

- The control leader now calls removed trackers' addresses for good. A restore drill with the same keys and `cluster_id` on such a machine would make both clusters refuse admin writes. That was [reproduced and fixed](bugs/drill-on-removed-address.md) later.
- A `DEFERRED` move of a cached title carries no route. A peer that knows fewer shards than the move names ignores it, and may be refused every 5 s until another link tells it the count.
- The balancer can also put partitions of an automatic split on one shard. With as many partitions as shards, only uneven keys spread that title again.
- A step in a tracker's monotonic clock, as after a live migration, makes every server look late, and fades at only 4%.
- A control leader of 92c502a9 names no failed members. An upgraded tracker that lacks a lost file may then stay unready for as long as a member is down.
- `UnheardServers` restarts its timer after every 5 s without an exchange, so a nearly idle shard may answer `DEFERRED` for a dead server's title without end.
