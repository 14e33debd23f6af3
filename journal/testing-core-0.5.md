# Testing the tracker's core, replication and storage

A model tested commit 02435dd3 for an hour on four cores, with unchanged programs in separate processes. It found no loss of acknowledged data, no over-assignment and no falling map version.

## Finds

| Bug | Kind | Test |
|---|---|---|
| [stalled-move-limit](bugs/stalled-move-limit.md) | Hang | `control/stalled_moves_block_repairs` |
| [unstarted-voter](bugs/unstarted-voter.md) | Hang | `control/unstarted_replica_stalls_move` |
| [replaced-host-supersedes](bugs/replaced-host-supersedes.md) | Other | `control/replaced_host_disables_replacement` |
| [deposed-confirmation](bugs/deposed-confirmation.md) | Wrong answer | `control/deposed_leader_confirms_catalogue` |
| [repeated-removal-404](bugs/repeated-removal-404.md) | Wrong answer | `control/repeated_unblock_is_refused` |
| [symmetric-pair-lost](bugs/symmetric-pair-lost.md) | Wrong answer | `core/leader_change_forgets_failed_pair` |
| [dormant-relay-lost](bugs/dormant-relay-lost.md) | Other | `core/leader_change_stops_relayed_wakes` |
| [missed-growth](bugs/missed-growth.md) | Other | `control/missed_growth_refuses_start` |

All came from reading the code, or from an earlier tester's leads. The random faults confirmed none.

## What held

`audit/placement_audit` is new, and has its own checker. Five trackers on ext4 loop devices take a snapshot after each MiB of log. Each step combines a fault with a drain, a replacement, `shard grow` or nothing.
The faults are kills, pauses, partitions, cut links, frozen, full, emptied and old disks, log files deleted under a running tracker, changes of zone, swapped and reused addresses, and power losses with and without damage to a write-ahead log.

| Run | Steps | Acknowledged exchanges | Audits of holdings | Bans | Wakes | Policy reads | Map pushes | Violations |
|---|---|---|---|---|---|---|---|---|
| Seed 1, `replacement_timeout_seconds` 20 | 14 | 63,814 | 8,878 | 107 | 56 | 2,683 | 168 | 0 |
| Seed 2, `replacement_timeout_seconds` 3 | 12 | 53,723 | 9,559 | 105 | 48 | 1,975 | 116 | 0 |
| Seed 3, `replacement_timeout_seconds` 6, chosen faults | 5 | 46,950 | 6,031 | 72 | 16 | 2,072 | 121 | 1 |

No shard went more than 2 s without an acknowledgement during a fault of one tracker. The checks of slots, silence, map versions, holdings, bans and policy reads each fired on an altered history.

The violation of seed 3 is unresolved. A disk was full for 18 s during `shard grow`. The cluster was ready afterwards, but 150 s later that tracker had one replica, and the others six or seven.
That fits the 3 minutes for which [placement](placement.md#the-rules) passes over a failed target, in which case the audit's limit is too short. The run ended before those had passed, and one repetition of that step was balanced after 3 s.

These also held:

- `audit/extended_audit:damaged_disks` with seed 50511.
- Two new trackers that start at once with one `node_id`: one joined, in one run.
- A control leader that was paused and cut off during an undo marked its replies as stale when it resumed, in three rounds.

## What the new checker does not cover

It covers slots in one shard, silence, map versions, holdings, bans, the waking of dormant peers, the order of policy writes and reads, and the return to a ready and balanced cluster.

- Only `extended_audit` covered windows, budgets in several shards, lower slot reports, leaked leases, relays, NAT classes, splits, withdrawals and HTTPS exchanges, and only on three trackers.
- Neither covered transfers and hashes, SDK viewers, overload and pacing, ranking, suspensions, the count on a shared endpoint, the upper bounds on retention, election times, disk usage, wrong clocks, `node recover`, or scale.
- Neither injected torn sectors, or a failing `fsync` on a live file system.

## Untried leads

- A move waits for a non-voting replica that cannot start, and after 20 s its healthy target is passed over for 3 minutes. In one run the drain had not ended after 100 s, while `status` exited with 0.
- After a crash, one segment that cannot be opened fails `WriteAheadLog.writeCheckpoint`, and so every group of that tracker. That would be a wider trigger of unstarted-voter.
- If members adopt a replaced host's announced address before its next check, that host may take the `node_id` back from its running replacement.
- A map pushed through a second process with a member's `node_id` counts that process toward the majority. So does a removed tracker beside an even number of members.
- A tracker with a full disk cannot save the layout, so it never deletes the replicas that were rebuilt elsewhere, which would free the disk.
- `TransferPacer` starts one large shard's transfer every 5 s in a fixed order, so one that always fails may starve the others.
- A control leader whose clock jumps ahead ends the pins of `title split` before it loses its leadership.
- A missing `identity` file stops a tracker, although `identity.copy` is intact.
- A banned dormant peer is still woken, ahead of a usable one.
- `EndpointLedger` counts by `offer.port`, but a QUIC assignment names the datagrams' source port.
