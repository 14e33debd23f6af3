# One sync for a tracker, and few wake-ups

## Problem
2M viewers may use 5 cores on six trackers, of which about 0.6 are for replication. With 500,000 viewers, the event loops took 0.6 cores, the log threads 0.6 and the apply threads 0.25.
The cost followed the number of entries, not their bytes: each caused about 38 wake-ups on three nodes, and three syncs.

## Method
`replication/benchmark load 12 20,20000` runs six JVMs on loopback and one ext4 virtual disk, with 12 shards and one idle group. Each leader proposes every 20 ms, 0.2 to 4 ms after a common tick, as serving threads do.
Entries average 20 kB, or 12 MB/s in all, which is my estimate for 2M viewers. The state machines only count, and write snapshots of 16 MiB. TLS, syncs and processes are real.
CPU is that of all threads but the compiler's. It includes about 0.05 cores of the benchmark's proposers, and omits the kernel's own threads.

**Roofline.** A model with no Raft logic, one message to each peer and one `O_DIRECT` log took 0.34 to 0.49 cores.

## Result
Cores on 16 otherwise idle vCPUs of an AMD EPYC VM; three runs each, old and new in turn.

| Load | Before (7cfe64db) | Kept (3f94725c) | MicroRaft (d615aa3c) |
|---|---|---|---|
| 20 kB every 20 ms | 1.54, 1.38, 1.39 | **0.91, 0.90, 0.85** | 0.65, 0.65, 0.61 |
| The same, the nodes' ticks not aligned | 1.38, 1.28, 1.25 | 1.02, 1.04, 0.92 | 0.96, 1.01, 0.87 |
| 40 kB every 40 ms | 1.00, 0.85, 0.88 | 0.56, 0.61, 0.57 | 0.47, 0.47, 0.45 |
| 200 bytes every 20 ms | 1.06, 1.01, 1.04 | 0.56, 0.58, 0.57 | 0.43, 0.43, 0.45 |
| No entries | 0.18, 0.19, 0.19 | 0.15, 0.17, 0.16 | 0.06, 0.07, 0.06 |
| First load: wake-ups a second | 26,400 | 8,600 | 5,700 |
| First load: commit p50 and p99 | 2.3 and 5.2 ms | 4.1 and 8.1 ms | 4.1 and 7.4 ms |

**The target of 0.6 cores is missed** at a tick of 20 ms, and met at 40 ms. The cost still grows with the number of groups that propose, at about 0.035 cores each before their bytes.

Each change acts on other threads, so their medians under the first load show its own gain:

| Change | Threads | Before | After |
|---|---|---|---|
| One log thread, and one sync for all groups | Log | 0.52 | 0.23 |
| The event loop appends and sends proposals | Proposal queue, replicators' pool | 0.14 | 0.01 |
| One event loop, one flush for all its frames, no periodic check of timeouts, appends in place of heartbeats | Event loops | 0.50 | 0.40 |
| Followers learn the commit index every 100 ms | Apply | 0.053 | 0.033 |
| No scanner for reads that nothing makes | `ReadOnlyService` | 0.02 | 0 |

The event loops' gain is net of the work that they took over. One loop instead of two gave about 5%, side by side on four shared cores.

## The design
- **JRaft's queues without their threads.** JRaft hard-codes a disruptor and a thread for each group's proposals and log. `EventQueue` halts that thread and replaces the wait strategy by a callback. JRaft's own handlers still run every event.
- **Staging.** `LogStorage.appendEntries` must be durable when it returns, which seems to rule out a shared sync on one thread. So `LogWriter` first looks ahead in every ready queue and stages its entries. The first append then syncs them all, and the others find theirs stored.
- **Batching.** A batch waits up to 4 ms, and only for the logs that are being written in every tick. A lone write waits for nothing.
- **The write-ahead log is a redo log of segment writes,** not the log itself. Each group keeps its directory and format, so the earlier releases' data opens unchanged, no group pins shared space, and damage to a segment stays in its group.
  Two files of 8 MiB take turns; the segments are synced in the background before a file is reused. It costs a second write of each byte.
- A segment is written only after that sync. Otherwise a power loss could leave a hole before a later batch, which reads as corruption, on all three replicas at once.
- A checkpoint precedes every truncation and every start of a replica, so that a replay needs no order and no record of deletions.
- A damaged block is logged and skipped. A group that needed it has a gap, and is set aside, or a shorter log, which is an old disk. [Recovery](replication-recovery.md) handles both.

| One write on this VM | CPU for 20 kB | For 120 kB |
|---|---|---|
| Append and sync, as before | 134 µs | 161 µs |
| Overwrite and sync | 83 µs | 111 µs |
| Overwrite with `O_DIRECT` | 69 µs | 83 µs |
| Append without a sync | 35 µs | 82 µs |

`O_DIRECT` would save 0.01 cores, and fails on some file systems, so it is not used.

## Losing designs
**MicroRaft 0.9** (d615aa3c, removed in 3f94725c) ran on the same transport and write-ahead log, with all groups on the event loop. Its `flush` blocks, so the prototype held acknowledgements back instead. Its clock ran eight times too fast, because its periods are whole seconds, and its broadcasts of the commit index were dropped.
It is 0.25 cores cheaper, but it applied on the event loop and wrote no snapshots, which are 0.07 of that. Its event loop and log thread cost 0.58 against 0.63, so the price is in messages and syncs, not in the library.
The rest is JRaft's timers. For under 4% of the budget, it would have needed a new wire format during a live upgrade, a migration of logs and snapshots, and every recovery rule again. It also repaired none of four replaced disks in an [earlier evaluation](replication.md).

**Deferring one follower** (94e89349, removed in 4a934eda). The leader and its successor commit each entry, and the other follower gets one merged append with each heartbeat. Side by side on four shared cores, once each:

| Load | Deferred | Not |
|---|---|---|
| 20 kB, ticks not aligned | 0.67 | 0.77 |
| 200 bytes | 0.45, p99 12.5 ms | 0.44, p99 7.5 ms |

Each commit then waits for two particular disks instead of any two of three. Busy cores also suspended the deferral for part of these runs, so its best case may be larger.

| Not built | Why |
|---|---|
| JRaft's threads as virtual threads on one carrier | A private scheduler needs the JDK's internals, and a sync would block the carrier |
| A blocking shared sync from JRaft's own log threads | Two more wake-ups for each entry and replica |
| Holding proposals until all of a tracker's shards have one | Two shards of a tracker rarely share a follower, so there is little to merge. Acknowledgements are merged, since one sync releases them together |
| Stopping JRaft's heartbeat timer under load | 0.04 cores, for a second timer that failure detection would depend on |

## What remains
| Cores | Part |
|---|---|
| 0.40 | 1,200 appends a second, at 330 µs for each round trip. The profile is flat: 22% kernel, 17% TLS, and no Java method above 4%. Each step runs on cold caches |
| 0.23 | Log: half is in the kernel |
| 0.08 | JRaft's timers and the election timers |
| 0.09 | Applying, snapshots and the collector |

The remaining lever is `batch_interval_ms`, which trades against the list's p99.

### On real trackers
Six trackers with 12 shards and 16,000 viewers, so that nearly every tick of 20 ms has an entry. One run each on three shared cores, before and after the cuts of [control requests](large-clusters.md).

| Threads | Cores before | After | Where it goes |
|---|---|---|---|
| Event loops | 0.30 | 0.27 | Sockets 22%, waiting and waking 15%, TLS 17%, JRaft's handlers 16%, and Netty's pipeline |
| Log | 0.13 | 0.11 | The sync 28%, the two writes 15%, acknowledgements 12% |
| Applying | 0.04 | 0.03 | Mostly wake-ups at this size |
| Raft's timers | 0.05 | 0.05 | |
| Control requests and the reconciler | 0.08 | 0.06 | A quarter fewer wake-ups |

The log's code did not change and it fell too, so the gain is within the noise. **What stands in the way** is four TLS messages and three syncs for each entry: no single step is worth more than 0.04 cores.
Fewer entries are the lever, and [a longer interval](serving-time.md) now applies under a moderate load. Giving a tracker's shards the same followers would halve the messages, and would put a failover on two trackers. It was not built.

With 2M viewers, applying took 0.36 cores, over half of it in the prefetch. Short loops took a record from 345 to 295 ns in a loop over six tables of 480,000 records, in three alternating runs. Touching a cell's second cache line too gained nothing.

## Idle trackers
Six idle trackers with 12 shards took 0.37 cores after this change, about 0.15 of it heartbeats. No control thread took more than 0.03. The map's tasks now wake at a change of the control table instead of polling it up to 50 times a second, and control requests skip one thread.
That removed a tenth of the wake-ups, 5,600 to 5,000 a second, but the CPU was 0.37 cores again (one run each, on a busy machine).
The rest is mostly about 190 control requests a second. Announcements, pings and clock probes go from every tracker to every other, so they will matter at 30 trackers.

## Isolation from load
Serving threads run at a higher nice value, and their replies at a lower socket priority. With a single event loop for Raft, three more things had to stay off it:

- Outbound messenger and snapshot requests, whose number HTTPS clients can influence, have a second loop.
- TLS handshakes have their own threads.
- An append whose group's lock is held, as during the sync of a vote, moves to a worker. Without that, `DiskFaultTest.slowVoteWriteDoesNotBlockTheEventLoop` fails.

With twelve busy loops at that nice value on the four cores of the benchmark, no leader changed in 45 s. Commit p99 was 15 ms, and 163 ms in the first 10 s.
With eight busy loops, a killed node's groups had leaders after 0.24 to 0.28 s, and after 0.86 to 1.11 s in JVMs that had just started. A paused node's took 1.05 to 1.18 s, which is the [timeout for a live process](failover.md).

## Power loss
`WriteAheadLogTest` models lost writes. For real ones, a host with four groups of one member wrote as fast as it could to ext4 on a loop device, which was then shut down without a flush of its journal. No other replica could hide a loss.
In 25 rounds, all 36,000 acknowledged entries survived. Without the sync of the segments the first round lost entries, and without the replay of the second file the third did.

## Wrong guesses
- Replaying after every I/O error seemed the simplest rule. But a replay writes, so no replica could restart while all writes failed. Only a failed sync of a segment now causes a replay.
- I blamed that for a hang of `AutomaticRecoveryTest.everyDiskIsFullForAWhile`, which then hung twice more. `strace` showed the cause: a tracker stopped its quarantined replicas, and could not save the control table that their restart needs. `status` then called them unreachable. They now stay quarantined until a save succeeds.
- I expected wake-ups to be most of the cost. Two thirds of them went, and a third of the CPU.
- I expected coalescing to remove most messages. With six trackers and 12 shards, a pair of trackers shares about one group.
- The shared sync alone measured no gain at first, in runs one after another on a busy machine. Other threads varied by 30% between those runs.
- Three variants side by side measured mostly the compiler: 18 JVMs on four cores were still cold after a minute.
