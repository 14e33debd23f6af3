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

Until [the independent check](sequential-search.md#the-independent-check), no run on real processes broke a promise for a cause in the product. These bugs cost availability, and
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

## What `--random-faults` does

`--random-faults` replaces a scenario's tracker events. About every 18 s it draws a tracker fault of 1 to 60 s, so faults and recoveries
overlap, and two other events up to 4 s before it. In the last 45 s, every group must become ready again. A tracker that exits by itself,
or a group that does not recover, makes the run void.

| Target | Faults |
|---|---|
| Trackers | SIGKILL of one, two or all; SIGSTOP of one or all; lost requests or replies. With four trackers, losing two takes the quorum of several shards, and often of the control group |
| Disks | Return with an empty, old or corrupt disk, always on the same tracker; failing writes (`prlimit`) |
| Meanwhile | Cost and prefix updates; a crowd that splits a title; snapshots, after each MiB of log |
| Sources and viewers | Restarts on another port, pauses, changes of address, lowered slots, partitions; servers that are down, or unreachable from one ISP; datagrams lost, duplicated, delayed by up to 40 s, and replayed from another address for 7 minutes; trickling, corrupt, lying and accusing peers; clocks off by up to 1.9% |

In `sim` and `cluster` mode a transfer is modelled, so `hash` checks only the viewer's decisions there. Those modes fetch no manifest, and their descriptors ignore servers' load.
No random fault lasts over 60 s, so `HoldingsRetentionTest` runs `scenarios/long-silence.yaml`, in which sources pause for 294 s.
