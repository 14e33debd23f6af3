# The load generator of cluster mode

All figures are from a 32-vCPU machine that other work kept at a load average of 35 to 90.

## Problem
Real trackers need open-loop load from the production viewer logic, with transfers that dead, slow and full sources really fail, on
one machine or on 1,000.

## Choices
| Question | Chosen | Alternative |
|---|---|---|
| Threads | One loop a millisecond: run the hosts, one `sendmmsg`, one `recvmmsg` | An ordinary event loop wakes for each datagram. Not measured |
| Session keys | Derived for each datagram | A cache costs a miss for each lookup and needs eviction. Sealing and opening, derivation included, are about 15% of samples |
| Transfers between hosts | A TCP connection to each host | Over UDP, a lost message would look like a dead source and bias lateness |
| Mismatched hosts | A connection starts with an HMAC of the scenario, options and start time | Detection at the merge, after the run was wasted |
| Lag limit | p99 for each host | Over all hosts, 999 idle ones would hide one that is overloaded |

At 100,000 viewers the generator's threads used 1.6 cores, or 64 µs an exchange, a quarter of it in the kernel. The profile is flat
and led by cache misses in the viewers' state; no method exceeds 11%. At this cost 2M viewers need about 32 cores for the generator
alone, so they need several machines.

## Runs that fell 30 s behind
The first runs collapsed, and three explanations were tried.
1. **Too few threads.** 50,000 viewers a thread leaves little headroom at 64 µs. The default became 25,000.
2. **Lag feeds itself.** A thread that is 250 ms behind sees every reply as late, and retransmits. `HostTime` now stops the hosts'
   time while any thread is 100 ms behind. All threads share it; stopping only the slow one would reorder a release and the next
   grant, and report false slot violations. The next run finished, but was void, with a list p99 of 4.5 s. The two changes were not
   measured apart.
3. **The busy machine, or the collector.** Wrong as the main cause: ZGC and Shenandoah both collapsed, and `schedstat` showed the
   threads running, not waiting.

The cause was in the tracker. Its metrics showed a million `receive_buffer_full` drops while its serving threads were 90% idle.
Netty's `maxMessagesPerRead` counts datagrams, not `recvmmsg` calls, so each read ended after 64, was taken as drained, and the thread
paused until the next batch: at most 3,200 datagrams a second with 20 ms batches. Viewers then retransmitted, and the generator spent
its CPU on that. Reading the tracker's drop counter first would have saved four runs. Before the fix, three runs with 500,000 viewers
ended within 60 s.

After the fix, `peak` with 500,000 viewers used 8 cores in the generator and 4.7 in six trackers. The machine had no idle time (load
average 89), and the generator was 30 s behind by the end of the warm-up. That run has not been repeated on a quiet machine.

`steady` with 100,000 viewers on 3 trackers then ran its 2 minutes with no violation and no late piece, at 47,183 viewers per tracker
core, a list p50 of 18 ms and a p99 of 138 ms. It was void: the generator lagged 1,575 ms at p99, at a load average of 28 to 53. The
cause of that lag is not known. Suspects are the other load and first-touch page faults as ZGC's heap grows, which are slow on this
VM; `-Xms` with `-XX:+AlwaysPreTouch` would tell them apart.

It was the other load. With a pre-touched heap, `peak` at 500,000 viewers was void while a test suite and builds ran beside it (lag 1,703 ms at p99, and
1,415 slot violations in that void run; the five examples are from the warm-up, where the hosts' clocks stood still for longer than the drift margin allows). On the idle machine
it lagged 2 ms at p99, with no violation.

## Toward 2M viewers on one machine
The goal was 8 cores for each million viewers, which would leave room for the trackers on 32 vCPUs. **It was missed: 12 to 13.** Each
figure below is from one run. "Shared" runs had 10 of 32 vCPUs of a machine at a load average of 13 to 30; "quiet" ones had a whole guest.

### Counts
For each exchange, a group runs 7 timer tasks: 0.75 finished transfers, 1.6 wake-ups of a viewer (a start, or a progress check), 1 reply,
0.75 requests at a source, 0.85 progress messages, and 2 superseded alarms. A viewer is about 105 objects and 4.3 KB with the checker's
records. An exchange allocates 5.1 KB, and the JDK's AES-GCM is 46% of that. The guest has no hardware counters, so misses were not counted.

| Access to 2 GB, in C (shared) | 4 KB pages | Huge pages |
|---|---|---|
| Dependent | 630 ns | 415 to 434 ns |
| Independent | 51 ns | 25 to 42 ns |
| 16 dependent ones within 2 KB | 1,772 ns | 1,289 to 2,468 ns |

### Prefetching: a tenth, where I expected a half
An independent miss costs a tenth of a dependent one, and the timer wheel knows its next tasks. So `Prefetcher` loads their objects one
depth at a time. The table gives the hosts' µs for each exchange in `sim` mode, without I/O, with 125,000 viewers in a group. The variants
of one row alternated every 70 to 100 virtual ms in one process (shared).

| What is loaded | None | With prefetching | Of which prefetching |
|---|---|---|---|
| Every reachable object, found by reflection: 280 for each exchange | 25.8 | 29.7 to 35.7 | 21 |
| Only the paths that the task uses (39f146e) | 20.9 | 19.0 | 9.7 |
| **Their first three levels** (357a7bf) | 20.9 | **18.3** | 3.7 |
| Only the task and its host | 20.9 | 19.9 | 1.1 |

With everything loaded, the tasks themselves take 8.4 µs, so misses are indeed two thirds of the time. My mistake was to price them all
at 415 ns. Most of a viewer's objects share a page, and cost about 60 ns each; prefetching them costs 25 to 70 ns, and loads lines that
the task never reads. Only the first touch of a page is worth it. Batches of 48 and 128 tasks were equal, and 400 was slower.
In real time (quiet, but overloaded, so mostly exchanges), three levels gained 0 to 4%, and all levels lost 3 to 18%.

The checker is nearly all first touches. With prefetching, its threads use 0.5 to 0.7 cores for each million viewers (quiet), against 0.8
to 1.0 before (shared).

### The collector
1.4M viewers, quiet, 63 GB of heap, or 80 GB for ZGC. All four runs were void.

| Collector | Generator threads, µs an exchange | Longest lag | Remark |
|---|---|---|---|
| ZGC | 44 to 55 | 17 s, growing | No compressed references; no huge pages, because its heap is shared memory |
| Shenandoah, 4 threads | 39 to 41 | 4.6 s | Started too late: 0.5 s pauses. 4.5 cores |
| Shenandoah, 8 threads | 38 to 43 | 16 s, growing | 2.5 cores. The host was contended |
| **Generational Shenandoah** | 37 to 40 | 2.0 s, then recovered | 4.4 s of 8 threads every 16 s |

Each piece replaces about 35 objects that live until the next piece, so a young collection traces most viewers, whatever its interval.
Only a large heap makes it cheap. `-XX:ObjectAlignmentInBytes=16` keeps references compressed up to 64 GB.
Shenandoah was the default in 0e3376c and not in 8d55ff8: without a pre-touched heap, 4,000 viewers took 2.1 to 2.8 cores, against 0.7.

### Other changes
| Change | Gain |
|---|---|
| Running the hosts every 5 ms instead of every 1 ms | None: 27.2 to 36.8 µs against 27.3 to 37.3, alternating. Not kept |
| An array of hosts instead of a hash map; no map and no list of expiring pieces in `PieceInventory`; searching a buffer's fetches from both ends | Not measured apart. `getReportedPieces` had 7.8% of the samples, and is now below 0.3% |
| Shared routes; Netty's own kind of thread, without which it recycles nothing | Not measured apart. Six fewer objects a viewer |
| The thread count and the trackers' heap count `join` events | `one-title` had run a million viewers on one thread |

### The largest runs
All with generational Shenandoah, on a whole guest. [performance.md](../docs/performance.md) has the figures.

| Run | Result |
|---|---|
| `steady`, 1.2M | Void, with 1 to 16% of the CPU stolen |
| `one-title` at 3c5773a | Valid, with no late piece, but 94% of list requests were refused: redirects counted as joins ([admission.md](admission.md)). The simulator has no saturation detector, so it could not show this |
| `peak`, 820,000 | Valid |
| `one-title` at 152435d, with 18 threads and with 20 | Both void, by 44 and 50 ms. 7% of list requests were refused; I did not find which shard refused them |
| `steady`, 1M | Valid |
| `steady`, 2M | No result. I disturbed it with full collections of the trackers, and stopped it as scoring began. The machine was 85 to 95% busy, and the lag was below 30 s |

### What is left
At 1M viewers (357a7bf, quiet), an exchange takes 39 µs on the generator's threads: 20 in the hosts, 6.6 in `sendmmsg`, which on loopback
includes delivery, 4 in sealing, 5 in receiving and opening, and 1.3 in waiting. The collector and the checker add 8. Not tried:
UDP segmentation offload, which needs datagrams of equal length; AES-GCM without allocation, which would halve the collector's work; and
replaying the progress checks of a healthy transfer at its end, which would remove 0.7 wake-ups.

## False slot violations in void runs
The hosts' clock stops while a thread lags, but the trackers' clocks do not. After 2 s of that, a tracker rightly expires a dead viewer's
lease and grants the slot again, while the checker, on the hosts' clock, still counts the first lease.

1. **Stamping replies in real time** (39f146e) keeps the clocks together. But once the lag exceeds the 3 s reply timeout, every reply is
   late, and the run never recovers: 66% of the pieces were late at 1M viewers. Violations remained; I did not look at their kind.
2. **Telling the checker the lag** (357a7bf). Each grant records how far the clock was behind, and earlier leases expire in real time.
   The lag is 0 while every thread is within 100 ms, so nothing changes in a healthy run.

Before, runs that lagged by 17, 25 and 26 s reported 624, 35,269 and 12,662 violations. After, runs that lagged by 4, 4.6 and 16 s reported
none. `LeaseCounterTest` has the case. A clock that catches up runs fast, which could still make a source seem silent, so violations
in a run with more than 2 s of lag still void it.

## Second attempt at 2M: the checker
An object that lives for seconds costs a page miss at each use, and the concurrent collector copies it in each cycle. The recorders and
the checker now overwrite their state in place (08e894c). The counts are from one live histogram of each commit: `steady` in `sim`
mode, 100,000 viewers.

| Change | Such objects removed, for each viewer |
|---|---|
| `RangeSet` stores a single range in two fields | 3.2 arrays, with the other rows' sets |
| `PlaybackScorer` reuses its fetches (`RecordList`) | 2.8 |
| `ScopeHistory` is an array of ranges, and drops a range that a later value contains | 2.1 versions |
| `ListRecorder` reuses its leases; `LeaseCounter` stores primitives | 2.1 |
| `ShardLink` copies its echo, and keeps its latest scope in fields | 2.1 |
| `VerifiedPieces` is an array of ranges | 0.9 holdings |
| Sets that the old versions and the cache retained | 2.5 |
| **Total** | **About 16** |

Reused records are still objects, so the whole heap fell only from 130 to 123 objects a viewer. Its size rose from 833 to 920 MB. I
estimate that the 300 servers account for 80 MB of that: their ranges and lease arrays are now copies, not references.

That commit also allocated a source's lease arrays for all of its slots. They now start at 8 leases at most, which covers a peer, and double with use (a77b0e5).
A loop over 3,000 counters gave these figures, in three alternating runs on 2 shared vCPUs. The times include allocation and growth.

| Leases, slots of each | Heap before, after | ns for a grant, before | After |
|---|---|---|---|
| 50, 1,000 | 136, 23 MB | 40, 44, 40 | 32, 21, 21 |
| 50, 5,000 | 616, 23 MB | 65, 73, 52 | 32, 23, 28 |
| 1,000, 1,000 | 136, 138 MB | 565, 359, 367 | 475, 398, 556 |

`steady` in `sim` at `--scale 0.005 --duration 240` took 22.6, 22.8 and 28.2 s before, and 22.6, 22.9 and 27.0 s after, with identical reports.

**The direct gain in CPU was small.** In that simulation (3 CPUs of a shared machine, one profile each), the package's share of the
samples fell from 15.5 to 13.2%, and the checker's own from 3.4 to 3.0%. Much of the rest is the first touch of a transfer, a reply or
an endpoint, which the viewer's logic would otherwise pay for. I did not measure the collector's gain apart.

The reports of `steady`, `peak` and `long-tail` (scale 0.002, seed 5) were identical byte for byte before and after, as was the summary of
30 fault schedules. `HoldingsHistoryTest` compares the new history with a list of whole versions.

| Also tried | Result |
|---|---|
| Queueing observations as bytes (0e836f1, removed in 4d4af25) | The checker's share fell from 3.5 to 3.1%, but queueing rose from 1.3 to 3.3%: in `sim` mode each of the 625 buffers is cold. It removed under one object a viewer. Not measured in cluster mode |
| Looking up each source once, in a loop of lookups alone | 3.5 and 3.3%, against 3.5 and 3.5%. Not kept |

## Second attempt at 2M: the datagram path
At 1M viewers, sealing, sending, receiving and opening took 26% of the generator's CPU and over 60% of its allocation.

The runs below are `steady` with 80,000 viewers, one generator thread and one real tracker with 12 shards: 19,900 exchanges a second
over loopback, on 4 vCPUs of a shared machine. The figures are async-profiler's samples in the path's methods, for each exchange; one value
for each run. Each row includes the rows above it. The other parts of the lab changed between the builds, so only the path is compared.

| Build | Path, µs | Of which `sendmmsg` and flush | Path, KB allocated |
|---|---|---|---|
| Before | 16.2, 16.7, 16.9 | 7.4, 7.9, 7.9 | 5.2, 5.3, 5.0 |
| Sealed at creation, and sent in batches (1e4d0c2) | 10.6 | 3.2 | 4.5 |
| Nettle's AES-GCM (the same commit, switched on) | 9.4, 9.1 | 3.8, 3.9 | 1.2, 1.3 |
| A reply reuses its exchange's key; fewer objects (383ce9b) | 8.1, 8.4, 8.7 | 3.3, 3.5, 3.4 | 0.86, 0.96, 0.94 |

The first values of the first and third rows are from runs whose warm-up was too short, and which lagged by 9 s. The other two runs
of the first row were void too, with 0.5 and 1.2 s of lag. The remaining runs were valid.

### Batches
An exchange is sealed while its objects are cached, into a buffer for its tracker and departure time. That removed the `Departure` objects
and their prefetching. The buffer leaves with UDP segmentation offload, which needs datagrams of equal length. After the first joins, every exchange
had 128 to 255 bytes, so padding to 256 gives one class. Departures are rounded to the nearest 5 ms: an odd interval keeps the mean delay exactly. The
phase depends on the thread and the tracker's port, so a tracker's arrivals stay evenly spread. A batch then has about 8 datagrams.

I expected the kernel's cost to fall almost eightfold; it halved. On loopback, the sender's thread also splits the batch, and allocates and queues a buffer
for each datagram. Only a receiver that accepts whole batches would avoid that, and real clients could not give a tracker that saving.

The tracker's efficiency did not clearly change: 103,000 viewers per core twice before, and 101,000 to 115,000 in three runs with batches and the same tracker code.
With 5% loss, 5% duplication, 10% reordering, address changes and a muted tracker at 10,000 viewers, the old and new builds sent
231,367 and 231,306 exchanges, with the same list p99 and no violation; their late shares were 0 and 0.002%. Batches also crossed a veth pair with an MTU of
1,500, with and without checksum offload, on Linux 7.3. No physical interface was tried. Older kernels may refuse batches without checksum offload.

### The cipher
| Sealing 128 bytes under a new key, in C | ns |
|---|---|
| OpenSSL 3, EVP | 643 |
| **Nettle 3.8** | 276 |

Nettle is called through the foreign function API, and allocates nothing. It is opt-in (`-Dsowatch.nettle=true`), because it needs a system library.

### Smaller changes
A table of 8,192 recent keys saves the second derivation: 0.9 µs fell to 0.5. The rest of the last row was not measured apart: no lambdas, no
`Endpoint` for a reply's sender, and a reused buffer in the deriver. Two changes matter only with many threads or batches, and had 0.2% of the samples each at 2M
viewers: `ShardGaps` wrote a shared cache line for every reply, and Netty's leak detector took stack traces.

### What is left
About 5 of the 8 µs are system calls, most of it for each datagram. Of the 0.9 KB, a quarter is the decoded reply, and a quarter is Netty's packet,
slice and address. Not tried: decoding a reply at its delivery, because the counters need it on arrival; and calling `recvmmsg` without Netty.

## Second attempt at 2M: the viewers
At 1M viewers the hosts took 48% of the generator's samples, the datagrams 26% and the collector 18%. The collector's cost grows with the square of the
population, since both its work and its frequency double, so 2M would have needed about 39 cores with the trackers.

| Load from a random address in 4 to 6 GB, in C | 1 line | 8 lines | 32 lines (2 KB) |
|---|---|---|---|
| Dependent on the previous one | 344 ns | 471 ns | 544 ns |
| Independent | 27 ns | 66 ns | 211 ns |

So a whole viewer should cost little more than one miss, if no reference has to be followed. Each viewer now has a **footprint**: an array of its long-lived
objects, rewritten after a list or a seek. The table gives the hosts' µs for each exchange in `sim` mode, with 120,000 to 160,000 viewers in one group.
The variants of a row alternated every 70 virtual ms in one process, on a shared machine; rows are not comparable.

| Comparison | Without | With |
|---|---|---|
| The former three levels, against no prefetching | 33.7 | 30.8 |
| Footprints, added to those three levels | 30.8 | 27.0 |
| **The final prefetcher** (1ed7359), against none | 23.1 to 25.4 | 18.7 to 20.6 |
| Following paths to each piece's objects, after the footprint (5d57601, removed in 1ed7359) | 20.1 | 20.0 |
| Batches of 24 or 48 tasks, in place of 96 | 20.0 | 20.1, 20.3 |
| A second footprint of each piece's objects, rewritten after every poll. Never committed | 24.3 to 26.1 | 23.6 to 27.2, and 1.1 in both columns to rewrite it |
| A footprint for uploads. Never committed | 19.3 to 21.3 | 19.0 to 20.8 |

I expected 0.3 µs a footprint, and measured 0.7 to 1.4: its 60 objects lie in 41 lines on 4.8 pages. I also blamed false sharing of the card table, but
conditional card marks changed nothing, because they were on already. The parallel collector, which has no load barrier, saved about 5 of 31 µs.
A link's stamp, a holdings change and an upload's slot are now stored in place (5d57601); their gain was not measured apart.

### The collector's triggers
At 2M, half of the cycles began with at least 34 GB free: for its five learning cycles, for spikes in a rate that it samples at 10 Hz, and for an old generation that
was only filling with new viewers. The options in [CONTRIBUTING.md](../CONTRIBUTING.md#large-lab-runs) turn those off and promote at the second cycle. Cycles went from one
in 11 to 23 s to one in 35 s, of about 10 s on 4 threads. The checker's threads were also cut to one for ten generator threads, because all of them ran at the same instant each second.
Neither was measured apart.

### The runs
"Shared" is the guest on which the code was written, with nothing else running in it. "Steady" is a guest with the highest CPU weight on its host.

| Guest | Run | Generator, trackers (cores) | Lag at p99 | Result |
|---|---|---|---|---|
| Shared | `steady`, 2M, a80e3e1, 18 threads | 18, 11 | Over 30 s | Aborted |
| Shared | `steady`, 2M, 28 threads, Nettle in the trackers | 18.3, 10.4 | 24 s | Void. 3.3% refused, 25,775 live sources expired |
| Shared, 3.8 vCPUs stolen | `steady`, 1.5M | 13.6, 9.1 | 18 s | Void. 0.6% refused |
| Shared, 4.1 stolen | `one-title` | 10.9, 8.1 | 631 ms | Void. 3.5% refused, 4,845 expired |
| Shared, 1.3 stolen | `peak`, 1.22M, 330 s | 12.9, 8.4 | 305 ms | Void. 2.6% refused, 67,969 expired, 8 of 101M late |
| Steady | `one-title` | 8.2, 5.8 | 1 ms | Valid |
| Steady | `steady`, 1.5M | 12.1, 6.9 | 1 ms | Valid |
| Steady | `peak`, 1.43M | 12.9, 7.7 | 199 ms | Void. 0.98% refused, 6 expired |
| Steady | `steady`, 2M, 24 threads | 15.4, 9.2 | 93 ms | Valid |

All but the first had the code of a36537d, and none had a violation. After the second run I concluded that 2M did not fit 32 vCPUs. It was probably the host: on the steady guest, with 4 fewer threads, the same code needed 14% less CPU.
The threads share one clock, so a vCPU that the host withholds for 100 ms stops them all, and a run can fall behind with 4 vCPUs idle.

Both runs of `peak` refused lists for 25 to 40 s after the kill, and the longer one again after the pause. Failover doubles the load of a serving thread that is
already half busy, and I suspect that the storm limit of [admission.md](admission.md) then applies to the crowd. The cause turned out to be [the shedding of members](shedding-members.md#shedding-members).

## Where the generator differs from real clients

Each generator thread runs a share of the viewers and servers, open loop, on one socket; tokens attest their simulated addresses.
It pads exchanges to a multiple of 256 bytes, and sends each tracker a batch every 5 ms with UDP segmentation offload. This moves a
departure by up to 2 ms either way, unless the modelled one-way delay is below 2 ms. Trackers receive separate datagrams.
With `--tracker-cpus`, trackers size their thread pools for the first list, or for 8 CPUs if it is longer, and touch their whole heap at the start.

- `kill_tracker` is SIGKILL and `pause_tracker` is SIGSTOP. `disk: old` restores a copy from the middle of the warm-up.
  `busiest` is the tracker that leads the most viewers.
- A map event starts an upload at its time. `applied_events` says when the version was published.
- `admission_limit` multiplies a nominal load: 0.11 exchanges a second for each viewer, and 0.5 for each server and shard.
- `packet_limit` drops the excess before it leaves the generator, for running trackers too.

While a generator thread is over 100 ms behind, the clock of all hosts stands still, so the run can recover. The checker measures
leases and silence in real time. Violations in a run with more than 2 s of lag void it.

Protocol viewers:

- Through `zone-faults` at 500,000 viewers, the trackers' CPU, the mix of exchanges and the worst send rate were [within 5%](protocol-viewers.md#calibration-of-computed-playback) of those in a run with full viewers, which lagged by 129 ms. In `homes`, repairs are a quarter too few.
- A computed transfer takes no slot, and a direct one always succeeds. Judge delivery cost, and servers' shortages and partitions, without protocol viewers.
- Protocol viewers copy no titles.

On many machines:

- Hosts exchange the messages of modelled transfers over a TCP connection to each other host, so each needs twice the host count in
  file descriptors. The connections are not encrypted; use a private network. Above 10 hosts, a message may pass through one other host.
  Batching delays it by up to 18 ms with 100 hosts.
- Wall clocks must agree within `--clock-tolerance` (50 ms). Overlaps of leases that are shorter than it go unseen.
- The checks that compare lists with their source run in `lab merge`, on a sample of whole sources: about 4 million viewer-seconds,
  or 0.25% of a full-size run. `checker.source_share` gives the share. All other checks cover every viewer.
- A host's clock never stops. While it lags by 1 s or more, its viewers and servers count as cut off, so `live_source` counts no wait for a byte in that time. A run with such a lag and any wait of 10 s is void.
