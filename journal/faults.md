# Faults on real processes

## Problem
The simulator models Raft, disks and sockets, so it cannot find their bugs. The promises had to be checked from outside, against real trackers,
by someone who had not written them. The results are in [docs/guarantees.md](../docs/guarantees.md).

## Why a second schedule generator
The simulator's generator suits a 170 s run of 150 viewers: its departures are permanent, and its crowds triple the population within a second.
Repeated for minutes in real time, they would empty the population or outrun the generator. `ProcessFaultSchedule` draws the same event types at a steady
rate, and adds corrupt and full disks.

At the default threshold a scaled run takes a snapshot only every few minutes, so few faults would meet one. `snapshot_threshold_mib` exists for that.

## Bugs in the product
Four races in replication have [their own entry](catch-up-races.md).

| Finding | Cause | Fix |
|---|---|---|
| Under turnover, each tracker dropped 5.8M datagrams in 5 minutes while its serving threads were 90% idle. After a power loss of all trackers, the peer share took 70 s to return, and live peers expired | Netty's `maxMessagesPerRead` counts datagrams, not `recvmmsg` calls. A read ended after 64, was taken for a drained socket, and the thread paused for 20 ms: 3,200 exchanges a second at most | The limit is in datagrams. `UdpSocketTest` |
| With all trackers down, 20,000 viewers and their servers sent 95,800 datagrams a second, against 6,800 normally. The returning trackers took 33 s to be ready, and the peer share 70 s | Every 4 s a viewer opened a link to the next fallback shard, and each new link retransmitted every 250 ms, as for a failover | From the second fallback on, a link starts at the pace of an unreachable one. Now 24,600 a second, 28 s and under 60 s (one run each; the first was void from generator lag). `TrackerFailureTest` |
| `map_version`, in simulated schedule 20, once that fix had changed the timing | A viewer dropped a link with an exchange in flight. It ignored the reply's newer map version, and then used an older list | Any authenticated list raises the stored version. `TrackerFailureTest` |
| One changed byte in a map file's header kept a tracker from starting | It was taken for another release's format, which is fatal by design | The checksum decides between the two. `MapReplicationTest` |
| `live_source`, in simulated schedules 85, 159, 937, 1076 and 1199: viewers starved for 10 to 14 s after servers changed their addresses | A viewer asked for a new descriptor only after it had tried every server of the old one. A real descriptor can name hundreds | It asks after two unreachable servers, and a new descriptor does not restart its search. `SourceFailureTest` |
| `live_source`, in schedules 1202 and 1585: the same, while most servers were unreachable from one ISP | Once a piece was 4 s late, each silent server got 2.8 s, and up to 1 s more passed before the next. One pass over four servers took 10 s | Only every seventh attempt gets the long timeout, and the spacing counts from an attempt's start ([deadline.md](deadline.md#the-connect-timeout)). `FaultScheduleTest` |
| `live_source`, in schedule 8051, after those two fixes | The shard listed a server again and again that only one ISP could not reach, and after a reordered descriptor the viewer's search skipped the one live server | A viewer avoids a server for 10 s after a timeout, on both paths. `DirectServersTest` |
| `live_source`, in schedule 489 | That fix itself: with the others avoided, the viewer kept asking one server that refused | A refusal ends the avoidance. `DirectServersTest` |
| `live_source`, in schedule 8001 | Judging by its trace: a paused server's late first byte was taken for a round trip of 1.25 s, so each later attempt waited 2.8 s, while that server was still avoided | A round trip learned from sources is at most 0.5 s, and avoidance lasts 5 s. `DeadlineMonitorTest` |
| `hash`, in schedule 492: a peer was listed after four reports of corruption | The accusers had been cut off for 45 s. Their leases had expired, and the shard takes a report only from a viewer that it knows to have had one | The shard remembers the peer of an expired lease for 2 minutes. `ShardRankingTest` |
| After a total outage, six trackers on their own 2-vCPU machines took 21 s to be ready, against 9 s without clients | Probably the cold JVMs spent their processors refusing datagrams, before they knew any route. I did not profile it | A tracker reads datagrams only once it has the routing table, and clients back off further. Together: 16 and 18 s in two runs on five machines, and 2.3 times the normal load in place of 3.6 |
| Above 350 ms of round trip, every new source counted as unreachable | A fixed connect timeout | The same entry. `DeadlineMonitorTest` |
| Removing a key stranded the viewers that had not renewed | They got no answer, did not renew, and would have refused a new peer id | [viewer-identity.md](viewer-identity.md#a-key-that-is-removed-too-early). `SilenceTimerTest`, `ViewerTest` |
| Under turnover, a tracker's disk grew for 16 minutes, to 850 MB | A snapshot was taken after 128 MiB of log whatever the state's size, and JRaft keeps the log back to the snapshot before the last | After 16 MiB, or four times the last snapshot's size. The disk levels off at half the size, in 12 minutes. Once per snapshot's size would double the writes of a large shard; I did not measure that |

I attributed the seven schedules to their two causes by their timelines, and fixed both at once. Pauses and replays from another address found nothing.

Until [the independent check](#the-independent-check), no run on real processes broke a promise for a cause in the product. These bugs cost availability, and
the first two fed each other.

A damaged `identity` file also keeps a tracker from starting. That stays: the tracker cannot tell its own damaged data from another node's, and
the error names the file. The schedule spares that one file.

## Bugs in the lab
| Finding | Cause | Fix |
|---|---|---|
| 33 `silence` violations in three runs | The modelled network delayed replies by up to 40 s, and cluster mode dated a list by its arrival | It is dated when it reaches the generator's socket, as in the simulator |
| `slots` violations in a void run | The generator fell 20 s behind during the warm-up, so its viewers' clocks stood still | None: the run was rightly void. Trackers that restart often now run with `-XX:TieredStopAtLevel=1`, because their compilers starved the generator |
| A restarted tracker found its port in use | The machines' ephemeral range began at 16,384, inside the launcher's range | The launcher stays below that |
| A run ended when it corrupted a disk that had just been emptied | The tracker had not created its directory yet | The launcher creates it |
| A tracker that crashed would have been hidden by the next scheduled kill, and nothing checked that groups recover | | Both make a run void |
| Nothing measured goodput, silent drops, expiry of live peers or failover time | | Four series and `shard_gaps` |

## Wrong guesses
- When the first six runs all collapsed, I blamed slow page faults under ZGC, and then the machines. The collector made no difference. The trackers' own
  drop counter, which I read ten minutes later, pointed at the read limit at once.
- The first turnover scenario kept the reference's server slots. With 5 s sessions, the 32 s leases of viewers that left without notice need
  over twice as many, so it has ten times the slots.
- Late pieces grow with the length of a `process-faults` run. Probably a viewer whose clock is 1.9% slow falls behind the scorer's turns by
  6 s in 5 minutes, which prefetching hides until an outage. I did not confirm it.

## Open
- A report of corruption is lost if its viewer was cut off for over 2 minutes, or held leases on several peers. Sending the ticket with the report would prove the lease without any state.
- When all viewers restart within a second, their turns on slots stay in phase: the server share still swung by 25 points, every 20 s, 2 minutes later.
- After a total outage, shards refuse with `NO_SOURCE` until servers have echoed. Viewers use the direct path meanwhile.

## Runs
| Build | Valid seeds | Void or aborted |
|---|---|---|
| With the read limit | Separate machines, once | 15, 16 and 17: generator lag, and the 33 false `silence` violations. Others were stopped or fell behind |
| Read limit fixed | 15, 24, 26 | 16 and 17: generator lag. 25: a damaged identity and map header. 27: port in use |
| Retry storm fixed | 111, 114, 116, 124 to 127 | 115: port in use. 117: the emptied disk. Separate machines at 20,000 viewers: generator lag |
| All four fixed | 211 to 217, 224 to 227, 911 to 914; separate machines, once | None |
| With the client faults (9352c2e) | Separate machines, once | 301: generator lag of 147 ms. 302: stopped to free the machine |

The valid runs add up to 242 minutes on one machine and 26 on separate machines, without a violation.
The void runs of the last four builds that wrote a report had no violation either. Runs with seeds 27, 115 and 117 were not repeated.

The availability scenarios ran twice, before and after viewers began to take turns on slots. The longest failover gap was 0.79 and 0.88 s, and the lowest
goodput 94% of the highest both times. The second `tracker-outage` run was void from generator lag, and the first had 770 live sources expire. In the second runs the
peer share swung between 53% and 69% for a minute after a recovery; before, it rose smoothly to 59%.

That first run had six trackers and the generator on 8 vCPUs, where a rerun was void too. With a machine for each tracker, no live source expired, even
before any fix, so I take the expiries for a shortage of processors.

The turnover run used 0bc2a3c. Since then, shards keep a viewer whose lease has expired for 2 minutes instead of 20 s, which adds heap that I did not measure.

## The independent check
I wrote none of the code under test, apart from the fix below. I read the changes to replication, shards, maps, clients and the checker from cadfbfa
to c8c7aa4, and then ran the faults.

### Review
I found no wrong answer and no loss of data by reading. Four tests or fixtures had been replaced:

| Change | Verdict |
|---|---|
| `RandomFaultTest`, for turn-taking (899d70a) | Weaker: it passed when every viewer ignored `isSourceContended` and filled a deep buffer. The old bounds apply again to viewers that take no turns (9938296), and that mutation now fails |
| `BrokenSystemTest`, slow clock (26ce7d9) | As strict: with a normal clock it sees no violation, and fails |
| `ClientFaultTest`, replays (734918a) | As strict: the recovery assertions stay, and `DatagramReplayerTest` checks each copy |
| `MultiHostTest`, fewer slots (9c7476a) | The same assertions, with more refusals to check |

### Runs
| Commit | Runs | Result |
|---|---|---|
| 3c5773a | Seeds 401 to 407 and 411 to 417, 8 minutes each | 416: one `live_source` violation. Late pieces, which are not judged here, were 0.09 to 0.87% |
| 3c5773a | Separate machines, 10 and 8 minutes | No violation, and every group recovered. In all: 4 power losses of every tracker and 4 of one, 12 partitions, 9 disk faults. The first 3 minutes had no tracker fault |
| c8c7aa4 | 416 | No violation, by chance: see below. I stopped 421 within a minute to free its machine |
| fedf050 | 416, and 10,000 simulated schedules | No violation |

For the last two rows I compiled the changed classes into the jars of 3c5773a. Every `ERROR` in the trackers' logs on separate machines followed a corrupt or full disk.

### The violation
In seed 416, servers changed their addresses at 414.8 s and again at 420.2 s, with all trackers down from 416.1 s. One viewer got no byte from 418.7 to 430.3 s.
The lab's descriptors show a new address after 4 s, and a viewer asked for one at most every 5 s. So it could get two outdated ones in a row, and the third too late.

A real-time run does not repeat, so I put those events in a simulated `process-faults` at `--scale 0.005`, with all servers of the largest ISP:

| Build | Between the changes | Violations |
|---|---|---|
| 3c5773a, c8c7aa4 | 5.4 s | 4 each |
| c8c7aa4 | One change only | 0 |
| A request every 2 s (fedf050) | 4, 5.4 (two seeds), 6.4 and 7.4 s | 0 |

While a viewer's servers keep failing, it now asks the account service up to 2.5 times as often. I did not measure that load. The search was still sequential;
[that was the root cause](#the-sequential-search). The real account service learns addresses from trackers, so during their outage it would have no new ones at all.

### Wrong guesses
- I expected c8c7aa4, which bounds the avoidance of servers, to have fixed seed 416, and the rerun passed. Only the simulation showed that it had not.
- A leader now steps down after 3 s, so I expected one that can send but not receive to block its group for that long. In five such cases another
  replica led 1.1 to 1.4 s after the partition was requested.

## The sequential search
fedf050 had not fixed the cause of seed 416, but only one of the delays that add up. Each silent server cost 0.7 s, every seventh 2.8 s, and each refusal up to 1 s.
Three of six sweeps of 10,000 schedules had failed a seed or two in this way. The lab also hid most of it: its descriptors name 6 servers, and a real one names the live candidates and up to 64 more.

`ServerSearchTest` reproduces it without trackers. Before the fix, the viewer had no piece 10 s after the deadline behind 20 silent servers, or behind 64 full ones.

| Option | Verdict |
|---|---|
| Shorter timeouts | They fail distant servers ([deadline.md](deadline.md#the-connect-timeout)), and the time stays linear. Not built |
| A TCP probe of all servers | The kernel accepts for a paused or full server. Not built |
| Ask all at once | Every live server would start sending 2 MB. Not built |
| Overlapping requests at a rising rate; the first byte wins (6468c62) | Chosen. It starts only after a direct request has failed |

| Simulated, one seed | Before | After |
|---|---|---|
| The events of seed 416, `process-faults` at `--scale 0.005`: late pieces of 138,000 | 333 | 131 |
| `steady` at `--scale 0.002` | | The same pieces, shares and latency |

There was no violation in schedules 1 to 300 at 6468c62, or in 301 to 1,500 at f8341c0. Servers that have refused are still asked once a second in all: faster passes would
multiply the load on servers exactly when they are full.

## Two tests
| Test | Finding | Change |
|---|---|---|
| `DiskFaultTest`, log case, failed once | By reading, not reproduced: a late or installed snapshot can leave one segment, whose damaged byte then lies in its last batch. The log rightly takes that for a torn write, and sets nothing aside | The node restarts without frequent snapshots, and two batches are on disk before the damage |
| `MultiHostTest`, `slot_factor` from 0.02 to 0.007 (9c7476a) | Not as strict, against the verdict above. Retried refusals count as transfers, and dilute the bound of a third on incomplete ones. With every message between hosts dropped, they were 28% at 0.02 and 21% at 0.007, so the test passed with both | The bound leaves refusals out. The share is then 16% normally and 59% with that defect, which now fails |

## The second independent check
I wrote none of the product. I compared the checker with each promise, read the changes from cb58216 to 6596880, and ran the faults on 6596880.

### The checker
| Finding | Change |
|---|---|
| `live_source` looked only at the time before a piece's first byte. A viewer whose source died in mid-transfer could starve for ever unseen. The first check missed this | Every gap between and after deliveries counts (6596880). My first version flagged 2 of 1,500 schedules: it counted the time between a piece's acceptance and its refetch after an eviction. `ScoringTest` |
| `live_source`, in simulated schedule 208315: no byte of piece 53 for 12.7 s | The scorer was wrong; see below (e5dfeff). `ScoringTest` |
| A transfer that delivers a byte and then hangs counts as delivering until the viewer ends it | None. `DeadlineMonitorTest` covers the viewer's verdict |
| An empty list cannot be decoded, so cluster mode would count it only in `discarded_datagrams` | None. That count was 0 in every run |
| No drawn fault lasts over 60 s, so the runs do not test that holdings outlast 5 minutes of silence | None |
| The lab fetches no manifest, and its descriptors name 6 servers. It sees neither the manifest's limit of 40 servers nor the pace of one request a second among many full servers. Both can exceed 10 s | None. They remain limits of the product |

In schedule 208315 the viewer's cache had been lowered below its buffer, and the servers were paused. Piece 45 ended a stall at 99.1 s and evicted piece 46, whose turn
was that same millisecond. The viewer waited for piece 46, and had it 0.6 s after the servers resumed. The scorer took it for played, ran 28 s ahead, and expected
piece 53 before the viewer needed it. It now scores such a piece as missing, and so as late. The product keeps a weakness: a full cache can evict the next piece to be played.

### Review
I found no wrong answer and no loss of data by reading.

| Change | Verdict |
|---|---|
| `SaturationDetectorTest` (068058c) | Weaker: no shedding up to 65% of saturation in place of 70%, and no test of an overload by members alone. Both were restored, the second at 120% of saturation in place of 150% |
| List latency leaves out the warm-up and unrepeated refusals (d99d0df) | More lenient, so latencies from before and after it are not comparable. No promise depends on it |
| A join storm exempts refusals from the gate (8b5f316) | Sound for the two scenarios that have one |
| `AdmissionControllerTest`, 6,500 to 7,000 joins in place of 8,000 to 18,000 (227295e) | It follows the new reserve of 5%, and is narrower |
| `DiskFaultTest`, `DirectServersTest`, concurrent transfers in the checker; `UdpSocketTest`, a duplicate, removed | As strict |
| `MultiHostTest` (536ee7f) | Stricter |

### Runs
| Commit | Runs | Result |
|---|---|---|
| 6596880 | Seeds 501, 502, 504 and 508 to 520, 8 minutes each | No violation, and every group recovered |
| 6596880 | Seeds 503 and 505 to 507 | Void: generator lag of 104 to 343 ms at p99. No violation, and not repeated |
| 6596880 | Simulated schedules 200,001 to 210,000 | One failed: 208315, above |
| e5dfeff, as one class compiled into the jars of 6596880 | The same schedules | No violation |
| 6596880 | `tracker-failure`, seed 521, on 5 vCPUs | Aborted: the generator fell 30 s behind. Seed 1 on 8 vCPUs was valid, with a gap of 1.07 s |
| 1136739 | Seed 490, to size the runs | Aborted: its shell exited while a tracker was stopped, so the kernel sent SIGHUP to the process group |

The rows that these replace in the manual: at 3c5773a, 14 runs, 112 minutes, 9.6M listings and 515,000 audits, with [one violation](#the-violation);
seed 416 at c8c7aa4 and fedf050, 16 minutes, 1.5M listings and 71,000 audits, with none.

A run needs over 3 vCPUs, and fits in 5 GB: a heap of 2 GB for the generator and 512 MB for each tracker, all pre-touched. Four at a time saturated 12 vCPUs.
I expected a nice value of -10 to protect the generator's threads, but four of the first eight runs were void. Under `SCHED_RR`, from seed 509 on, its lag was 1 to 2 ms at p99.

The trackers paid for that. A run had 450,000 listings and 17,000 audits on average, against 690,000 and 37,000 in the first check, and in 26% of its seconds nothing was acknowledged.
Late pieces, which are not judged, were 0.3 to 4.0%, against 0.09 to 0.87%. They were 0.3 to 0.7% in the first four runs and 2.5 to 4.0% in the last four, on the same build.
The cause is a shortage of processors: on 8 vCPUs with default heaps, seed 517 had 0.86% late in place of 4.0%, 32,000 audits and no violation.

Apart from corrupt disks, the `ERROR` lines of the first twelve runs came from JRaft: cancelled snapshot copies, some interrupted in `fsync`, and membership changes whose leader stepped down.

## The limits that the second check left
### Eviction of the next piece
The cache evicted in order of arrival, and refetched what playback then missed. A seek, a stall, a paused reader or a cache of one or two pieces could each lose the next one.

| Option | Verdict |
|---|---|
| Keep everything up to the title's end, and evict the farthest piece last | A viewer that seeks back would evict each piece just after playing it, which is the one that its followers need. Not built |
| Let the cache exceed its size for the buffer | It breaks `setCacheBytes`. Not built |
| Pin the pieces from the playback position on, as many as the cache can report (d132deb) | Chosen. Some reported piece is always unpinned, so the order of arrival and the notice before an eviction stay. A piece that cannot be pinned is fetched at its turn, not before |

A reader pins from its own position, because the clock runs on while it is paused. Four new cases of `PlaybackTest` fail without the change.

### The manifest
Its timeout ran from the first request. It now runs from the last, and the requests accelerate as in the search for a piece, unless one is receiving bytes (c847409).
`ViewerTest` opens a title behind 45 silent servers; before, it failed after 20 s.

### Full servers
A viewer cannot choose a good pace alone. One request a second hides a free slot for *n* s, and a pass over 64 servers in 10 s is 6.4 times the load when 2M viewers search at once.
But the slow pace costs nothing in exactly that case, since another viewer takes the slot. Only the server knows which case it is in.

| Option | Verdict |
|---|---|
| A fixed faster pace | 4,300 refusals a second on each of 3,000 servers, each on a new connection. Not built |
| The server holds a request until a slot is free | 2M viewers with 64 servers each keep 43,000 connections on a server. Not built |
| `Retry-After` from the measured request rate | A control loop, whose bound would depend on its stability. Not built |
| The first 100 refusals of a second invite an early retry (856e157) | Chosen. Each invitation causes one request, so the added load is bounded by construction |

Left: a viewer that all *n* servers told to back off still needs *n* s for a pass if the overload ends at once. Each server that then answers 503 returns to the faster pace.

### Retention
`scenarios/long-silence.yaml` pauses half of all sources for 294 s, and kills a tracker meanwhile. With a retention of 290 s in place of 330, both seeds of `HoldingsRetentionTest` fail,
and `lab run` reports 44 `durability` violations in place of 0. The pauses make pieces late, so that command misses the gate either way. It has not run on real processes.

### Reverse DNS
The SDK does not depend on the service module, but the manual's example puts the whole library directory on the class path, so the provider applied there too. Moving it to the `cli` module
would not have helped for the same reason. It now refuses a lookup only inside the HTTP service's own tasks (33d1771). On that class path it can still displace an application's own resolver provider.

### Runs
`sim` at `--scale 0.005 --duration 240`, with all changes together, [the verdict on slow sources](deadline.md#a-slow-source-on-a-long-path) included. No run had a late piece or a violation.
I expect that the gain comes from cached pieces that survive a seek, but did not isolate it.

| Delivery cost | 4155191 | 856e157 |
|---|---|---|
| `steady`, seeds 1 and 2 | 81.2%, 81.5% | 80.8%, 81.2% |
| `peak`, seeds 1 and 2 | 80.4%, 78.9% | 80.0%, 78.6% |
| `lean-servers`, seed 1 | 91.5% | 91.1% |

Simulated schedules 1 to 300 at 856e157, and 301 to 1,500 at 8c0e07a, had no violation.

## The third independent check
I wrote none of the product. I read the changes from 4155191 to a36537d as they landed, apart from the lab's prefetching and CPU sets, and ran the faults on a36537d.

### Review
I found no wrong answer and no loss of data by reading.

| Change | Verdict |
|---|---|
| A heartbeat interval of 6.5 s for idle sources (35bff3b) | Safe for `silence`, because the stamp bounds the listing. But a live source's stamp then had about 2 s to spare in place of 6 s, less than the retry time of a refused heartbeat. Its echo was also old enough to exempt it from shedding. `overload` expired no source in `sim`; real saturation was not tried. Removed in a36537d |
| The checker's reused records (08e894c) | As strict. Every field is set on reuse, and no caller keeps a record across an append. `ScopeHistory` drops only ranges that a later value contains. `BrokenSystemTest` is unchanged, and its 11 defects are still detected |
| The generator's batches and key cache | A departure moves by up to 2 ms. Exchanges are padded to a multiple of 256 bytes, so cluster runs no longer send the shortest datagrams. No reply was discarded in any run |
| `ServerSearchTest`, one request a second | Now asserted for 429 alone, as the design says. A new case bounds the load that 503 adds |
| `PieceInventoryTest`, `SaturationDetectorTest`, `UploadGateTest` | As strict, with new cases |
| `tools/benchmark-overload` on `join-storm` | Not new: the scenario ends 10 s after its storm, so the recovery target is printed but not judged. The leave notices made 2.4 and 5.4 times the mean rate |

### Runs
| Runs at a36537d | Result |
|---|---|
| Seeds 601 to 625, 8 minutes each, apart from 621 to 625, whose 269 to 391 s were set beforehand by the time available. Nettle in the trackers of 601, 605, 609, 613, 614, 618, 621 and 625 | No violation, none void, and every group recovered |
| Simulated schedules 300,001 to 310,000 | No violation |
| `tracker-failure`, `tracker-outage`, `quorum-loss` and `mass-return`, seeds 701 to 704 | No violation and no late piece. The last three missed the gate on refusals |
| `overload`, seed 706; `join-storm`, seeds 705 and 707 | Every judged target met; 707 only narrowly, with 99.04% of the excess refused |
| `model/check` | Both configurations hold, and each of the 10 removed rules fails |

No run was repeated or aborted. Each had its own vCPUs on a machine of 32, and the generators of the random faults ran under `SCHED_RR`, as in the second check.
With at least 4 vCPUs in place of 3, their late pieces, which are not judged, were 0.10 to 1.58%.

Apart from corrupt disks, the `ERROR` lines of the first nine seeds came from JRaft's cancelled snapshot copies.
`mass-return` counted 12,644 expired live sources, all within 20 s of the partition's end: they had kept sending for 60 s, but no tracker could hear them.

This check had one machine, so it has no real power loss and no partition between trackers. Those last ran at 3c5773a.

The figures that these replace in the manual: the runs of [the second check](#the-second-independent-check), with 7.2M listings and 265,000 audits; `overload` at 69aa430, with 95% of the peak
and 1.76 times the mean; and the recovery scenarios on five separate machines. There the peer share was 57% at 40 s after `tracker-outage`, at least 34% in `quorum-loss`,
and 59% at 20 s and 38% at 60 s after the two returns of `mass-return`.

## Intermittent test failures
I looped every test class outside `replication` for 70 minutes, most of them with 2 to 6 test JVMs on two vCPUs, which is more contention than in CI.
Classes with real time or sockets ran 9 to 390 times each, and the others 9 to 66 times.

| Test | Failed before, after | Cause | Change |
|---|---|---|---|
| `HttpServiceTest`, stalled body | 7 of 11, 0 of 78 | The product. `IdleWatchdog` interrupts a thread before its deadline leaves the map. A thread that woke in between still saw the deadline, and threw the interrupt's exception instead of a timeout | The lookup takes the entry's lock (11941ab). `IdleWatchdogTest` holds the watchdog in that interval |
| `PieceServerTest`, idle connections | 27 of 90, 0 of 640, repeated in a warm JVM | The test. With two event loops, the first connection can be registered after dozens of others | That test uses one event loop, with the same assertions (945744d) |
| `ClusterCrashTest`, corrupt pieces after the kill of all | 1 of 5, 0 of 10 | The test. It requires one corrupt transfer as evidence, but bans have removed most corrupt peers by then. Twelve runs of its scenario had 0 to 7, two of them 0, and no violation | Four times the share of corrupt peers (d949eda): 8 to 34 in twelve runs. The seed, the timeline and the assertions are unchanged |
| `StoredDataTest` | 7 of 7, 0 of 15 | Not intermittent: bbe0501 changed the shard record format | The stored shard logs are regenerated (cb0112d). No release wrote the old format |

I first took the `StoredDataTest` failure for fixed, because I read an earlier regeneration's commit without its date.

Two tests still depend on how fast JVMs start. I raised none of their limits.

- `MultiHostBytesTest` sets its start time 40 s ahead. It failed 2 of 9 runs, in which the hosts needed 47 and 54 s beside other tests of real processes.
- `ClusterCrashTest` has 29 s from the restart of all trackers to its end. The first list came after 8 to 10 s with the two vCPUs to itself, and after up to 25 s beside
  a second run. The last phase then had fewer than its 150 audits in 1 of 12 runs with the old share (146), and 2 of 12 with the new (128, 144).
  Its other minimums held in all twelve with the new share: at least 69 saturating leases against 20, 229 lists against 100, 273 checked listings against 100, and 300 pieces from local peers against 200.

## The fourth independent check
I wrote none of the product. I read every change to code and tests from dc1de23 to cb0112d, with JRaft's source beside those to replication, and ran the faults on cb0112d.

### Review
I found no wrong answer, loss of data or stall by reading. One change gives up part of a promise.

| Change | Verdict |
|---|---|
| No shedding of members (3719959) | **Weaker.** The brief asks for explicit refusals under overload, and the members' excess now gets no reply. The old test required refusals and a queue under 5,000 at 1.2 times the capacity; its replacement requires only goodput. The manual now states this as a miss |
| `AppliedPrefix` | Safe. It acknowledges only applied entries, which are committed, and JRaft still checks the term. A request without entries cannot advance the follower's commit index beyond its preceding index, here 0 |
| `ReplicatorWatchdog` | Safe. It acts under the replicator's lock, only with nothing in flight, and a probe commits nothing |
| `CompactedSegments` | Safe: JRaft begins no read below its first index. Segments are closed by the next append after 5 s, so a group that falls idle keeps its last compaction's open |
| `UninterruptedSnapshotStorage` | Safe. A cancelled download's session still ends at once. Cancelling during the metadata logs `Null buf to load`, with a code that is not taken for a disk failure |
| `RetentionEpoch` | Safe. A record's number is logged no later than the acknowledgement, and the leaders' intervals are disjoint |
| The bound on inherited leases | Safe. A leader renews only leases of sources that it has heard, and hearing one rewrites its number |
| `LeaseCounter` | As strict. The arrays grow before each addition |
| `PieceServerTest` (945744d) | The same assertions, but the order of eviction is now tested with one event loop only |
| `ClusterCrashTest` (d949eda) | As strict. The two runs without a corrupt transfer still had 1,021 and 1,202 pieces from peers in that phase, where about 3 in 1,000 are corrupt. Sixteen simulated seeds had 1 to 20. Its minimum of audits still has [no margin](#intermittent-test-failures) |
| `StoredDataTest` (cb0112d) | The same assertions and map version, plus three epoch records. It no longer shows that record format 2 opens, because that format is refused |
| `ShardFixture`, `ShardLeaseTest` | One byte less is counted for each batch, against a bound of 200. The one new record is expected exactly |

### A gap in the faults
Apart from [a simulated variant](shard-state.md) by the change's author, no run was designed to end a retention epoch: the simulated schedules last 170 s, `long-silence` has its election at 35 s, and random faults leave few terms of 330 s.
I wrote `scenarios/epoch-silence.yaml`, and checked that it can fail, in `sim` at `--scale 0.001`.

| Build | `durability` | `slots` |
|---|---|---|
| Unchanged | 0 | 0 |
| Without `refreshRecordEpoch` | 780 | 85 |
| A record of the previous epoch counts as silent for the whole retention | 4,505 | 512 |

On real trackers, which had never crossed the end of an epoch, the logs of all eight shards show two complete epochs and a third of 50 s.

Its late pieces rose steadily from second 470 on, as in long runs of `process-faults`. That confirms the [earlier guess](#wrong-guesses) in part: with `clock_drift: 0`, the simulated run's last 30 s had 0 late pieces in place of 280.
I did not examine whether the viewer or the scorer is at fault.

### Runs
| Runs at cb0112d | Result |
|---|---|
| Seeds 801 to 829, 8 minutes each, apart from 824 to 829, whose 290 to 401 s were set beforehand by the time available. Nettle in the trackers of 802, 806, 809, 812, 815, 818, 819, 825 and 826 | No violation, none void, and every group recovered. Late pieces, which are not judged, were 0.14 to 2.5% |
| Simulated schedules 400,001 to 410,000, and 420,001 to 420,500 of 20 minutes | No violation |
| `tracker-failure`, `tracker-outage`, `quorum-loss` and `mass-return`, seeds 901 to 904 | No violation and no late piece. The last three missed the gate on refusals |
| `overload`, seed 906 | Every target met |
| `join-storm`, seed 905 | **Missed**: 98.85% of the excess was refused. Not repeated |
| `join-storm`, seed 907 | **Void**: the generator lagged 275 ms with ParallelGC. Repeated once with the same seed and the generator of the third check, it met every judged target |
| `turnover`, seed 908; `epoch-silence`, seed 909 | No violation. `epoch-silence` missed the gate, with paused viewers and servers, and three outages of all trackers |
| `model/check` | Both configurations hold, and each of the 10 removed rules fails |

Each run had its own vCPUs on a machine of 32, except that the idle trackers of `turnover` overlapped `epoch-silence` for 7 minutes. The generators of the random faults ran under `SCHED_RR`.
Before the freeze, a trial of the turnover script, with everything on two vCPUs, was aborted by generator lag.

None of the 159 tracker logs has a quarantine. A tracker whose writes fail cannot write its log either, so those injected faults leave none; in seed 828 another tracker logged one as `File too large`. Corrupt files were reported by at most one tracker of a run,
and only in runs with random faults. The other `ERROR` lines came from failed or cancelled snapshot copies, and from changes of configuration whose leader stepped down.
`mass-return` counted 12,522 expired live sources, for the same reason as in the third check.

This check had one machine, so it has no real power loss and no partition between trackers.

The figures that these replace in the manual: those of [the third check](#the-third-independent-check), with 16.4M listings, a gap of 1.14 s, and 12%, 0.55% and 0.29% refused in recovery; `overload` at af8b5fc, with 95% of the peak;
and `turnover` at 69aa430, with three shards. There a tracker's heap was 490 MB, and 639 and then 571 MB after two changes of leader. Its disk use was 321 to 451 MB, and 0.8% of list requests were refused.
