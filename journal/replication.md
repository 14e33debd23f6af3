# JRaft behind a narrow interface

The tracker needs a replicated log for each shard, with failover within 1.5 s, and must not carry its own consensus code. In an
evaluation with 48 groups on three processes, SOFAJRaft 1.4.1 reached 31,300 entries/s against 3,900 to 8,900 for Ratis, and its leader
repaired a replaced disk in 4 of 4 cases (Ratis over gRPC 2 of 4, MicroRaft 0 of 4). MicroRaft's timeouts are whole seconds, and its failover took over 2 s.
So JRaft runs elections, replication and changes of members, and no JRaft type appears in the module's API.
[Recovery](replication-recovery.md) and [speed](replication-speed.md) have their own entries.

## What JRaft's source showed
| Finding | Consequence | Answer |
|---|---|---|
| A proposal is dropped when the apply queue or disk queue is full, or during a transfer, and the next one is accepted | A gap in a leader's batches, which depend on each other | Sequence numbers, below |
| After a transfer times out, `onLeaderStart` comes again in the same term, with entries still pending | The leader would rebuild its state from a table that lacks them | Step down, and start in a new term |
| `syncMeta` is off by default, and neither the vote file nor the snapshot metadata has a checksum | A forgotten vote after power loss; a wrong index after corruption | Own vote file; the snapshot's checksum covers the metadata |
| An unreadable snapshot is treated as none, and a log that starts after the snapshot makes `init` wait forever | A hang, or a misleading error | Verify every file before JRaft starts |
| A leader sends its snapshot unchecked, and a follower takes the leader's `EIO` for its own | One bad disk takes down two replicas | Verify before sending; drop remote error codes |
| `connect` blocks under the node's lock unless the client reports a connection | A silent peer delays elections | The client always reports one, and fails requests later |
| The JVM-wide pools have no queue and reject at 64 threads | A lost wake-up of a replicator | Raise the maximum; the callers are bounded |
| The election timer's period equals the timeout | Noticing a dead leader takes up to two timeouts plus the random delay | `ElectionTimer` calls JRaft's handler when the leader has failed |

## Private members
This page used to say that four private members were reached. The [catch-up fixes](catch-up-races.md) had made it ten, looked up by name at each use, some only in a rare race. There are now fifteen, all in `JraftInternals`,
which resolves each by name and type when the first host starts. The [group commit](group-commit.md) has since added its queues, lock and read scanner, and seven members of the disruptor in `EventQueue`.

| Class | Members |
|---|---|
| `NodeImpl` | `fsmCaller`, `logManager`, `getConf`, `increaseTermTo`, `lastLeaderTimestamp`, `handleElectionTimeout`, `replicatorGroup`, `conf`, `snapshotExecutor` |
| `ThreadId` | `lock` |
| `Replicator` | `state`, `inflights`, `blockTimer`, `setState`, `sendProbeRequest` |
| `LocalSnapshotCopier` | `future` |

`lastLeaderTimestamp` and `handleElectionTimeout` replace a trick: `resetElectionTimeoutMs` was called with a tenth of the timeout to shorten the timer's period, which worked only because the heartbeat interval and the RPC timeout that it also sets
are ignored after the start. A field read fell from about 170 ns to under 10, and a method call from 15 µs to 50 ns (one loop, on a busy machine); each append request made two such reads.
A patched build would make the same members public and add a fork to maintain, so it was not built.

## No gap after a failed proposal
The first guess was to keep fewer proposals pending than the queues hold. That fails: two followers can commit entries while the
leader's own disk is stalled, so its disk queue grows with nothing pending. Stepping down from the failure callback is too late, because
the callback is asynchronous and the next entry may be in the log by then. So each entry carries its sequence number in the term, and every
replica skips the entries after a gap. It costs 8 bytes and one copy an entry, and holds whatever the reason for the drop.

## Transport
Bolt binds every interface and brings Hessian and Netty 4.1. JRaft's gRPC extension would bring a second network stack and a thread
hop on each side. The module's transport is length-prefixed frames over Netty and the JDK's TLS 1.3, and parses ten protobuf types.

- **Identity.** A certificate authority would be one more thing to operate. The JDK has no external pre-shared keys for TLS, so all nodes derive one
  Ed25519 key from the cluster secret and pin it. Any holder of the secret can therefore claim any node id.
- **Four connections to each node** (control, log, snapshot, messenger), so that a 16 MB message is never ahead of a heartbeat.
- **Keepalives.** JRaft waits 5 minutes for a snapshot's response. A connection that is silent for 4 s is closed, which fails the request.
- **Node ids, not addresses, in the log.** A node can move without a change of members.

## Failover
[failover.md](failover.md) has since changed the timers that this section describes.

The evaluation used a timeout of 300 ms with JRaft's timer as it is, and saw 0.5 s typically and 1.2 s at worst. Polling at a fifth of the timeout allows
500 ms, which tolerates longer pauses, and still starts an election 500 to 800 ms after the last heartbeat. One split vote adds up to 700 ms, so 1.5 s holds unless there
are two in a row. The figures are in [CONTRIBUTING.md](../CONTRIBUTING.md#replication-benchmark).

Elections without a fault did occur, only in the first 20 s of cold JVMs whose cores were oversubscribed by JIT compilation and other jobs: 8 in one run of 12 groups,
and 2 in each of three runs with six JVMs on six shared cores. None was seen after warm-up. The cause was not traced further than CPU starvation.

## Found by running it
- JRaft installs a handler for SIGUSR2, which the JVM uses to sample threads. Under Flight Recorder it wrote dump files into the working directory every
  second, and two thirds of the samples were lost. `JraftRuntime` puts the JVM's handler back; a recording that runs during startup can still cause a dump or two.
- On a full 100 MB tmpfs, the replicas were quarantined with "No space left on device".

## Contract and limits of the module

| Guarantee | Assumes | Test |
|---|---|---|
| A leader's proposals commit in order, in their term, without a gap. A failed one ends the leadership | | `ProposalTest` |
| `onLeaderStart` follows every entry of earlier terms | | `ProposalTest` |
| A follower that is behind catches up, through compactions and changes of leader | | `CatchUpTest`, `SegmentLogTest`, `UninterruptedSnapshotStorageTest` |

One thread writes the logs of all of a tracker's groups. It waits up to 4 ms for the groups that are busy, syncs their entries once in a write-ahead log, and then copies them to each group's own segments. So the disk takes each byte twice.
Trackers whose clocks agree within a few milliseconds propose together, which saves syncs; nothing else depends on that. A busy leader's appends replace its heartbeats, and its followers apply entries every 100 ms.

A follower connects to its leader's port after 0.4 election timeouts of silence.
A candidate waits 1, and twice as long after each election without a winner, up to 8. A leader that hears no quorum steps down after 6. Before a planned move, the target opens its connections and the leader sends its pending replies.

| Limit | Value |
|---|---|
| Entry | 4 MiB |
| Pending proposals of a group | 1,024 or 64 MiB; beyond that the leader steps down |
| A change of members | 1 minute; then the leader steps down, and the change is tried again |
| Log on disk, for each replica | Up to 2.6 snapshot thresholds (16 MiB by default, or four times the snapshot's size if larger), plus two snapshots. The space of a deleted segment is freed at the first append 5 s or more later |

| Path | Content |
|---|---|
| `write-ahead-0`, `-1` | About 8 MiB each, and empty after a clean stop. After a crash they hold the latest entries of all groups, so copy or delete them only with `groups/`. Damage is logged, and the affected replicas recover from the others |
| `groups/ID/vote`, `log/`, `snapshot/` | Term and vote, log segments, latest snapshot; all with CRC-32C |
| `groups/ID/incarnations` | 13 bytes for each start of a member's process. A replaced one's messages are refused |
