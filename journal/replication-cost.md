# What a tracker spends outside its serving threads

## Problem
`homes` with 500,000 viewers took 4.0 cores on six trackers with 12 shards, and 1.5 of them outside the serving threads. The aim for that part was 0.7.

| Share | Threads, in one profile of all six trackers | Follows |
|---|---|---|
| 37% | Replication's event loops | Entries, and control requests |
| 18% | Log | Entries and bytes |
| 13% | Applying | Records |
| 7% | Compiler | The process's age |
| 10% | Control requests: their handlers, the messenger and its event loop | Pairs of trackers |
| 5% | Raft's timers | Groups |
| 8% | About 25 periodic tasks | Trackers |
| 2% | Collector | |

The interval between batches was to grow to 36 ms below a utilization of 20%, but the threads of this workload were 21 to 31% busy. So they proposed every 20 ms.

## The records are not the cause
The last 2,000 entries in the log of a real shard with 13,000 viewers of `homes` had 68,887 records of 50 bytes on average: one for each exchange.

| Records | Share | Bytes each |
|---|---|---|
| A peer's changed holdings | 49% | 59 |
| Its sequence number alone, or a server's patch | 7% | 38 to 54 |
| Leases: granted; retired; deleted; otherwise changed | 9%; 8%; 10%; 1% | 48; 49; 13; 48 |
| Histories, failures and endpoints | 14% | 47 |
| Dormant peers | 1% | 27 |
| Among all those: equal to the stored value; the second for its key in a batch | 0.2%; 1.3% | |

A patch has a header of 8 bytes for each part, so it would not shorten a peer's record. Snapshots were 0.1% of the samples. Every batch has a list, so none could wait for a later entry.

## Changes
All figures are from real processes, TLS and syncs on 4 vCPUs of a Xeon VM with up to 30% steal. The counts are more reliable than the times.
`replication/benchmark load 12` has six nodes and state machines that only count. Its loads took turns in windows of 10 s, with 5.4 MB/s of entries in each.

| Change | Its own gain |
|---|---|
| **A batch every 40 ms** below a utilization of a third | Benchmark: 1.12, 1.03 and 1.05 cores before; 0.89, 0.76 and 0.83 after, with the proposals spread over 8 ms |
| **An early read,** so that all shards propose at the tick | The same with proposals spread over 1.5 ms: 0.76, 0.64 and 0.62 cores. I set those spreads; they stand for the handling of a whole batch and of its last part |
| **JRaft's heartbeat timer is suspended** while a follower accepts appends | Its two pools in the benchmark: 623 wake-ups a second and 0.068 cores before; 50 and 0.006 after |
| A leader's election timer wakes every 200 ms, not every 75 | 339 wake-ups a second of the workers before, 236 after |
| Followers learn the commit index every 250 ms, not every 100 | 508 wake-ups a second of the apply threads before, 395 after |
| **Wake requests** go out every 500 ms, which the simulator already assumed, and wait in a queue for the shard's next cycle. They, pings, announcements and clock readings skip the messenger's threads | Three real trackers: the messenger's threads had 127 to 129 wake-ups a second and 0.011 cores before, and under 0.004 after. Its event loop went from 0.015 to 0.012 |
| **A record is applied at the location that the prefetch found,** and both ends of its cell are read in a loop of a few instructions | Four tables of 320,000 records with the mix above, old and new classes in turn in one JVM: 652 ns a record before and 472 after; 420 and 278 for six batches at a time, as on a follower |

**The early read.** With one read in each interval, a list waits for the interval and then for the handling of the whole batch, and each shard proposes when its own handling ends.
Now a thread reads most of a batch so early that it is done just before the tick, and then reads and handles the few datagrams that came meanwhile. At a utilization of *u*, the longest wait is about (1 + *u*²) intervals in place of (1 + *u*).
That pays for 40 ms in place of 36, and for the higher threshold. The factor of 2 also lets threads with and without the extension share their ticks.

Failure detection is unchanged in `replication/benchmark failover 12 6`, one run each. Once the JVMs were warm, a killed node's groups had leaders after 0.23 to 0.53 s before and 0.22 to 0.64 s after, and a paused node's after 1.1 s in both. The first kill, in cold JVMs, took up to 1.9 and 2.2 s.

### Together, on real trackers
Three trackers had two shards and 32,000 modelled viewers of `homes`; aceb207e and the same with only these changes took turns, on seeds 1 to 3.

| | Before | After |
|---|---|---|
| Cores outside the serving threads | 0.49, 0.53, 0.50 | 0.41, 0.47, 0.44 |
| Their wake-ups a second | 2,797, 2,998, 2,905 | 2,150, 2,332, 2,346 |
| Entries a second | 69, 77, 73 | 65, 71, 72 |
| List p99 | 6,271 (not traced), 46, 47 ms | 47, 46, 44 ms |

This leaves out most of the first change: the shards were near the 2,000 datagrams a second below which no interval is extended, and under 20% busy, where the earlier one applied too.
With 36,000 viewers and threads that were 21% busy, a shard wrote 27 entries a second. With 48,000 viewers, and with six trackers, the generator lagged on these cores, so those runs are void.

**The aim of 0.7 cores was probably missed.** The profile's shares with these gains give about 0.9 at 500,000 viewers. That is an estimate, not a run.
At 2M viewers on VMs, leading threads were 30 to 40% busy, so many keep 20 ms. The threshold was not raised for them, since their lists already took 48 ms at the median.

## What did not gain enough
| Option | Measurement or estimate | Verdict |
|---|---|---|
| Dispatch all proposals at one instant | Benchmark, four rounds: medians of 0.64 cores at a spread of 3 ms, 0.60 at 1.5 ms and 0.57 at none | Not built: each list would wait for the slowest shard of the cluster |
| Followers apply seconds of entries at once | 351 ns a record in bursts of 6 batches, 430 of 50, and 390 of 500 | No gain. Skipping overwritten records would need 20 s of entries in memory to halve them |
| Pages of 2,048 or 4,096 cells in place of 512; prefetching 192 records in place of 64 | −5 to +2%; +1% | Within the noise |
| A binary form of the fleet's sample | 0.02 cores by the profile, and only while something asks for the status every 2 s | Not built, [as before](serving-time.md#the-whole-process) |
| One thread for the periodic tasks | About 0.02 cores | Not built: a step that blocks would delay the others |
| Reply at the commit, and let the leader apply later | About 0.03 cores | Not built: [the check for a dropped proposal](replication.md#no-gap-after-a-failed-proposal) runs while applying |
| Higher compiler thresholds for the control plane | Of 860 kB that C2 produced in three trackers' third minute, about a third was for control code and a third recompiled methods | Not tried: it would only move the work out of the measured minute |

## What stands in the way
An entry still takes four TLS messages and a share of three syncs, and a list's p99 of 50 ms allows no longer interval. The event loops took 0.29 cores for 600 round trips a second, or 480 µs each.
A third of that is in the kernel, and no Java method has more than 3% of it. Every wake-up runs on cold caches: even a timer that does nearly nothing took 80 to 140 µs.
The remaining lever is [fewer messages](group-commit.md#losing-designs), by deferring one follower or by giving a tracker's shards the same followers. Both cost availability.

## A failover at 100,000 viewers
A real snapshot of `homes`, copied seven times with other ids, has 201,000 sources, 130,000 leases, 222,000 records of dormant peers and 237,000 others, in 43 MB. Timed in a process of its own, after 48 loads of a small table:

| Step | Time |
|---|---|
| A new leader's first load, three runs | 348 to 397 ms with `-XX:+AlwaysPreTouch`; **411 to 1,031 ms without** |
| Its next loads, with that option | 204 to 331 ms |
| Capturing a snapshot, which delays a leader's replies | 25 to 64 ms |
| Restoring one | 110 to 184 ms |

At 2M viewers, real leaders loaded 1.0 to 1.8M records in 286 to 1,154 ms, mostly in 300 to 600. The profile is flat: a quarter numbers the members, and no kind of record takes more.
Prefetching the rows of histories, failures and endpoints gained nothing: first loads took 267 to 326 ms with it and 258 to 314 without, in four alternating runs ("Try prefetching the rows of a new leader's detail records", 483f5a6b, removed in 3296697f).

The member table is one large allocation, which may be the first use of its pages. The systemd unit has that option, and the sizing advice names it.

## Wrong guesses
- I expected dormant peers and unchanged records to fill the log. They are 1% of it.
- I expected the heartbeat timer to stay suspended with the earlier limit of 50 ms. At an interval of 40 ms, late responses ended the suspension so often that half of the wake-ups remained. The limit is now 62 ms, which with one heartbeat interval is still below the 200 ms after which a follower probes.
- A suspended heartbeat looked like an acknowledgement to JRaft, and so to the quorum age. `QuorumAgeTest` then failed now and then; the age now comes from real responses only.
