# Testing the fixes of the trackers' replication

A model that wrote none of these fixes read them, and tested them on the real programs: [K12](bugs/K12.md), [forked-log](bugs/forked-log.md), [memory-rollback](bugs/memory-rollback.md), [emptied-shard](bugs/emptied-shard.md), [snapshot-change-timeout](bugs/snapshot-change-timeout.md) and [large-frame-stall](bugs/large-frame-stall.md). Other work shared the cores.

## Found

| Bug | Kind | New since 92c502a9 |
|---|---|---|
| [foreign-watermark](bugs/foreign-watermark.md) | Lost writes after one old disk | Yes |
| [retired-quorum](bugs/retired-quorum.md) | Lost writes, or two clusters, after a start that the runbook forbids | For restarted trackers. Paused ones did it at 40dffb7d too |
| [watermark-lock-race](bugs/watermark-lock-race.md) | A needless wait | Yes |

**Who deleted the watermarks.** A starting tracker deletes those of a data directory that it cannot see, unless their tracker runs. Each system test mounts its disks in its own namespace, so tests deleted each other's during restarts. Each now has its own `/dev/shm`.
Containers that share `/dev/shm` can do the same, which costs only the wait.

## What held, in one run each

| Run | Result |
|---|---|
| A restart beside a dead tracker | A leader, and every write |
| The same with an old disk; also while `/dev/shm` was full, cleaned or another user's | No leader until the dead tracker returned, and every write |
| The same with only `groups/` old | A leader, and every write; the write-ahead files were current |
| `restore/lost_history_wins_election`, both variants | Passed |
| A shard with two corrupt replicas, whose third tracker was down for 45 s | No forced start; it recovered with that tracker |
| A shard with three corrupt replicas | It started empty |
| An emptied tracker beside two of the other release, both ways, with a snapshot of 9 MB | A voter again within 25 s, whether or not it had become non-voting |
| 1,149 admin writes with bases up to 20 writes old, through an upgrade from 92c502a9 and two kills of the leader | No 409 |
| `control/stalling_tracker_never_rebuilds` | A voter after 38 s, with 22 MB for a snapshot of 20 MB |

## The audit's gaps

`audit/extended_audit` had failed `availability` twice on these fixes. It then ran beside 40dffb7d, which lacks them, at the same time.

| Cores | With the fixes | Without |
|---|---|---|
| 4 each, at a load of about 120 on 32 | **Failed**: 18.8 s without a list in `pause_leader` | **Failed**: 43.9 s in `grow_shards_during_failover` |
| 6 each, with the load falling to 30 | No violation; at most 1.2 s in a judged fault | No violation; at most 1.3 s |

So the cause is very likely starvation. In the first run the elections took 1.5 s, and a shard of that small audit needed "136% of its thread". `nice` does not help where the kernel groups processes by session, since each tracker has its own.
The checker also charges a fault with a gap that is open at its start, which fits one of the two earlier failures.

`audit/audit` also ran eight faults, among them two restarts beside a dead tracker and three returns of an old, damaged or empty disk to a stale quorum. At the high load it failed `availability` twice, and nothing else.
At the lower load it had no violation, and lists resumed within 7 s of those restarts.

## Review

| Subject | Verdict |
|---|---|
| Two cases of `RecoveryTest` now reboot their intact nodes | As strict: the same assertions, in the state that they had before. `RestartTest` covers the other |
| The former expected failure of K12 is now a reboot | Right, and the restart is tested |
| That of emptied-shard moved to `AutomaticRecoveryTest` | As strict. The class's final check requires a ready cluster with three voters in each group |
| `ForkedLogTest` lost a case that asserted the bug | Stricter: exact values in four cases |
| `RecoveryRuleTest`, `VoteConfirmationTest`, `AppendQueueTest` | Only new arguments |
| K12 cannot be fixed for a reboot | Holds: the two runs are indistinguishable |
| A rollback with memory is no worse with watermarks | Not quite. A restart used to make that disk wait, and no longer does. The runbook now asks for a reboot. No virtual machine was rolled back |
| The rest of forked-log cannot be told from an old disk | It does not hold for two voters whose log shares an index with the third's. The bug's file names the fix left to try |
| An empty start discards nothing | Holds: every member must report, and none may have an entry. It did hide the loss, since the only line in a log blamed an operator. The control leader now gives the cause; `status` still says nothing |
| One write for each batch | It is a seek and a write, of 1 to 4 µs |

## Untried leads

- A downgrade to 92c502a9 between two starts leaves a stale watermark. By reading, the peers know that incarnation and so void it.
- A backup of a whole file tree that includes `/dev/shm` restores the watermark with the old disk.
- The audit's power losses keep `/dev/shm`, so it no longer exercises a start of all trackers without watermarks.
- A start reads the links to other stopped trackers' data directories, and so may hang with one of their mounts.
