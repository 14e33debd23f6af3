# CPU for each committed entry

[group-commit.md](group-commit.md) has the later design, and changed the benchmark.

## Problem and method
A tracker commits about 100 batches a second in each shard, three times over, so replication competes with ranking for the CPU.
`replication/benchmark` runs three JVMs on loopback and one ext4 virtual disk: 12 groups, 100 entries/s each, 5 to 50 KB, which is 33 MB/s
a node. CPU is the sum of the three processes. They were pinned to 6 vCPUs of a shared 32-vCPU AMD EPYC VM whose load average was 20 to 50.

That noise shaped the method. The same build measured 1.8 to 2.8 ms an entry from one minute to the next, so runs in sequence said nothing.
Variants that can be switched at run time were cycled inside the same warm processes, 1.5 s each, for 12 rounds. The others ran side by side with the
base on the same cores, 6 groups each, once; the last two windows of 10 s are given. Commit 9323465 has every variant; the merge c6a9569 drops them.

## Where it goes
About half is in the log threads (`pwrite`, `fdatasync`) and a third in the event loops. The kernel has 61% of the samples, and context switches and
wake-ups alone 30%. In isolation, appending 28 KB and syncing costs 210 us of CPU on this VM, and overwriting allocated blocks with `O_DIRECT` 117 us. So
three durable copies cost at least 0.35 ms before any network or thread hop, and the module runs at 5 to 8 times that floor.

## Results
| Variant, against the kept design | CPU | Decision |
|---|---|---|
| JRaft's RocksDB log (8 MB memtable, no compression) with its entry checksums | 4.0 and 4.3 ms against 2.7 and 2.9: **+48%** | Segment files kept |
| Appends and their responses on worker threads, as with Bolt | **+9%** (median 3.10 cores, 2.78 to 3.70; base 2.82, 2.47 to 3.30) | Event loop kept |
| Wake the replicators in place, not through JRaft's pool | +1% (2.41 to 3.30) | No |
| Send the commit index only in heartbeats, so that followers apply in batches | +3% (2.43 to 3.62) | No |
| Both of those | -5% (2.17 to 3.10) | No: within the noise, and one depends on a thread's name |
| Fill segments with zeros ahead of the writes | -4% (2.25 to 3.26) | No: doubles the bytes written |
| The same with `O_DIRECT` and `O_DSYNC` | **-13%** (2.21 to 2.84) | No, see below |
| One event loop instead of two | -3% and -4% | No: bulk messages would share the only loop with heartbeats |
| Native epoll | 0% and -3% | No |
| No TLS | -8% and -15% | Not an option; this is what TLS costs |
| A node's groups propose at the same instant | **-14%** (1.91 to 2.89) | For the caller |
| Half as many entries of twice the size | **-26%** (1.65 to 2.46) | For the caller |
| JRaft's pool of send buffers off | Not separable from the noise. Live heap is flat at 30 to 39 MB, against 94 to 131 MB and rising | Kept |

The segment log also removes RocksDB's native library, and can tell a torn write from corruption at start. JRaft's own entry checksum is a
byte-at-a-time CRC-64 that a follower computes twice; the segments use the CPU's CRC-32C, and TLS protects the wire.

Direct I/O was the one real gain left inside the module. It doubles the write bandwidth until segments are recycled, and fails on file systems that lack
`O_DIRECT`. Recycled segments with direct I/O are the next thing to try.

## Wrong guesses
- Wake-ups were expected to dominate so much that removing any two would show. They did not. Doubling the batch saves a quarter, not a half, so
  about half the cost follows bytes: page cache, TLS and copies. Smaller records are worth as much as fewer entries.
- JRaft sends no messages just to carry the commit index, so there were none to remove.
- Its wait strategies are hard-coded to blocking, which is right here: spinning would cost more than it saves at 100 entries/s a thread.

Not measured: JRaft's RocksDB segment storage, other pipeline depths, and one log shared by all groups. The last would save syncs, but each group's log
thread would still sleep and wake once for each entry.
