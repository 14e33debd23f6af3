# Where the time goes at full size

## Questions for separate machines
On one machine of 32 cores, the generator of 2M viewers lags in a fault, so [only `steady` has been valid](protocol-viewers.md#runs-with-2m-viewers). One machine also has no power loss, and no network between the trackers.

1. With 2M viewers on six trackers of 8 cores, an MTU of 1,500 and real delay, where do the trackers' CPU and a request's time go?
2. Does `zone-faults` meet the gate there, with real power losses?
3. What breaks first under more load, one very hot title, and a crowd during a failover?
4. Do 30 trackers carry 10M viewers at 80% of the viewers a core of 2M?

The smallest cluster for the first three is the six trackers and 16 generators of 6 vCPUs, 144 in all.

After the first runs: does the [send throttle](send-throttle.md) end the collapse on real machines? Generators were lost to steal, so there are now 24 of 8 vCPUs.
The last question was whether the fixes meet the gate, and what 100,000 and 500,000 viewers need through a power loss.

Before release 0.4.0, on the cluster of run 3:

5. Was run 7 so much worse than run 3 because of its machines or of its code? If the release is as bad on machines without steal, 69c42da3a runs on the same ones.
6. What is still refused or expired in `zone-faults`, and do the fixes for that meet the gate?
7. Do `peak` and `homes-peak` meet the gate at 2M? Their generator lags on one machine.

After runs 10 and 11: do [fewer moves and a slower catch-up](busy-moves.md) keep the trackers below their network's limit? Of 28 machines, the six with the least steal in a test of 40 s become the trackers, and the two with the most are given back.

After run 13: 30 such machines always include several that lose half of their vCPUs, so 10M has no real chance of meeting the gate, and is not run again. Two smaller questions remain.
Does [spreading the registrations](large-clusters.md#servers-that-start-together) of 15,000 servers end the overload of 30 cold trackers? That needs the trackers, ten generators and a minute for each build. And do the two small sizes meet the gate with the release?

## Method
Trackers, Raft, `fsync`, UDP and the delay are real; viewers and servers are [modelled](../docs/lab-cluster.md#cluster-mode), 94% of them as protocol viewers. The trackers are six VMs of 8 vCPUs in three zones, with 12 shards, heaps of 6 GB and an MTU of 1,500.
The round trip is 30 ms to the generators and 2 ms between trackers. **List latency includes that round trip.** A power loss cuts the machine off, kills the process and drops its unsynced writes.
Each machine logged `/proc` and `/metrics` every second and pinged the trackers twice a second. async-profiler sampled each tracker for 25 s, with kernel stacks.

**The machines distort the result in two ways.** They share hosts, which stole up to 4.8 of a tracker's 8 vCPUs for tens of seconds. And all packets cross a tunnel in user space, with one thread on each machine.
That costs about 8 µs a packet whatever its size, so a larger MTU would save only replication's seventh of them. It caps a tracker at 56,000 to 100,000 replies a second, depending on the steal.

## The first table
Commit 9fb4fcece on AMD EPYC of the fourth generation, run 2 below. The steady state is its first 30 s, which precede every fault and the loss of a generator.

| | Measured | Limit, and how it was counted |
|---|---|---|
| Trackers' CPU for 210,000 exchanges a second | 7.7 cores, or 260,000 viewers a core | 3.2 cores: [11 µs an exchange](serving-thread.md), and 0.9 for replication and the rest |
| Serving threads | 5.6 cores, or 26.5 µs an exchange: shard 49%, sending 15%, opening 10%, receiving and polling 7%, sealing 4% | 2.3 cores |
| Replication; metrics and other tasks; compiler and collector | 1.45; 0.5; 0.13 cores | 0.9 cores together |
| The tunnel, outside the process | 3.8 cores | None on a real network |
| A typical list | **68 ms**: network 33, first decision to reply 19, and 16 for the wait for a tick and the generator (the remainder) | 32.5 ms: both round trips, and a flush of 0.5 ms |
| The slowest 1% | **150 ms**: the network's p99 is 70 and the commit's about 55. From 100 ms on, a viewer also repeats its request | The same |
| A leading serving thread's time | Computing 36%, system calls for sending and receiving 10%, waiting for a processor 4%, waiting for the next tick 50% | |
| A tracker's 8 vCPUs | The process 16%, the tunnel and the kernel 20%, stolen 11%, waiting for the disk 1%, idle 52%. The disk is busy 15% of the time | |

| Phase, in seconds | Half of the trackers | 90%, and all six | Why the last were last |
|---|---|---|---|
| Start, until the ports listen | 4.6 | 5.4 | Slower machines. All were ready at 8.5 s, after `cluster init` |
| The first map, from the start of its upload | 27.1 | 27.4 | One tracker parses all 36 million costs while the others wait |
| Join wave, until 95% of the viewers have joined | 115 | 118 | The workload spreads the joins over 120 s. At twice that rate (run 1), single shards' threads saturated |
| A tracker's power loss, until its two shards are served | 1.3 | 1.5 | The election takes 0.9 s, and loading 480,000 to 550,000 records 0.4 to 0.6 s |
| A zone's, until its seven shards are served | 1.3 | 1.4 | The same. It had seven because of earlier moves for load |
| Either, until the load is normal | Never | Never | [The collapse](send-throttle.md) |

Machines mostly wait, but two single threads do not: a shard's, at 38 to 67%, and the tunnel's, at 60 to 71%. A tracker's loss adds half to the second, so the network is the first limit here, and then the size of a shard.

## The second table
Commit 69c42da3a, run 3, on the next generation of EPYC. The steady state is from 290 to 320 s, with 1.95M viewers. The machines differ from the first table's, so **no gain can be attributed**. Run 7 has later code, but no undisturbed period.

| | Measured | Limit |
|---|---|---|
| Trackers' CPU for 218,000 exchanges a second | 7.2 cores, or 270,000 viewers a core | 3.3 cores |
| Serving threads | 5.5 cores, or 25 µs an exchange: shard 46%, sending 17%, opening 11%, receiving and polling 7%, sealing 4% | 2.4 cores |
| Replication; metrics and other tasks; compiler and collector | 1.3; 0.3; 0.08 cores | 0.9 cores together |
| A typical list | **61 ms**: network 31, first decision to reply 17, the remainder 13 | 32.5 ms |
| The slowest 1% | **About 120 ms**: the network's p99 is 52, and the commit's under 50 | The same |
| A leading serving thread's time | Computing 35%, system calls 11%, waiting for a processor 5%, waiting for the next tick 49% | |
| A tracker's 8 vCPUs | The process 15%, the tunnel and the kernel 20%, stolen 6%, waiting for the disk 1%, idle 58% | |

| Phase, in seconds | Half of the trackers or shards | 90%, and all | Why the last were last |
|---|---|---|---|
| Start, until the ports listen | 5.0 | 6.0 | Slower machines |
| The first map | 15.9 | 16.2 | They wait for the one that parses it |
| A tracker's power loss, until its three shards are served | 1.6 | 1.8 | Loading 400,000 to 480,000 records takes 0.2 to 0.4 s after the election |
| A zone's, until its four shards are served | 1.0 | 1.0 | |
| Either, until list p99 stays under 0.5 s | | 20 and 30 | Clients come back over a whole interval, and each planned move redirects them again |

## Runs
These are all runs, one of each; [later ones](#runs-before-release-040) follow. They took 417 core-hours. None had a violation, but runs 2 and 6 could not compare lists with their sources. The warm-up was 195 s unless stated, so that initial viewers join over 120 s.
Restarts came 10 to 22 s after the scenario's times, and power losses within 1 s, or 5 s for the zone in run 7.

| | Commit; scenario; seed | Generators | Outcome |
|---|---|---|---|
| 1 | 9fb4fcece; `zone-faults`, warm-up of 135 s; 601 | 16 of 6 vCPUs | **Void**, and stopped before scoring: two generators fell 30 s behind |
| 2 | The same | 30 of 6 | **Void**: a generator that lost 4 vCPUs to steal exited at 374 s. The other 29 show [a collapse](send-throttle.md) from the first power loss on: 4.3% refused, and a server share of up to 66% |
| 3 | 69c42da3a; `zone-faults`; 601 | 24 of 8 | **Valid. The gate is missed only by 0.18% of refusals.** 3 of 14M pieces were late, and the server share rose by 1.2 points. List p99 was 0.56 s in the worst 5 s after the tracker's loss, and 0.93 s after the zone's. In the minute after each, 26 and 334 of about 1.3M live sources expired |
| 4 | The same; `steady` with 1M joins to one title in 50 s, and a zone's loss 30 s into them; 602 | The same | Valid, and **overloaded**: 16% refused, and a server share of up to 65%. Hardly a piece was late. 150 s after the crowd, joins were still delayed and servers sent 25% |
| 5 | The same; `steady` with 4M more viewers over 240 s; 603 | The same | Valid. **It breaks at 3.4M viewers**, with 17,000 joins and 420,000 acknowledgements a second. At 5M, those fell to 187,000, and the server share was 81% |
| 6 | b8d5dffc0 with the throttle of 2308ed423; `ten-million`, 30 trackers; 604 | 56 of 8 | **Void, and overloaded from its first second**: 48% refused, 0.28% late, 173,000 viewers a core. Six generators lagged, and one exited |
| 7 | 866bf0e1b; `zone-faults`; 605 | 20 of 8 | **Void**: one generator lagged 194 ms. **It also misses the gate by far**: 1.1% refused, a rise of 32 points, and list p99 of 30 to 40 s after each loss. It recovered within 70 to 90 s each time |
| 8 | The same; 200 s of `peak` at 0.25 on 3 trackers of 4 vCPUs in one zone; 606 | 5 of 8 | Valid; the gate is met |
| 9 | The same at 0.05, on 3 of 2 vCPUs; 607 | 2 of 8 | Valid; the gate is missed by 0.13% of refusals. One tracker lost 1.3 of its 2 vCPUs to steal |

### What they found
| Hard case | Cause | State |
|---|---|---|
| A collapse after one power loss | The network device dropped replies and replication alike | [Fixed](send-throttle.md) |
| Clients did not find a moved shard | Followers took steal for a shortage of processors | [Fixed](send-throttle.md#followers-that-discarded-their-redirects) |
| A restarted tracker stalled the others, and then led nothing | Catch-up at over 100 MB/s; a false finding of isolation | [Fixed](large-clusters.md#moves-after-a-restart) |
| Joins were refused in the steady state of run 3 | Shards 2 and 9 shared one thread, beside five idle ones. I first blamed a hot title, and then the throttle | [Fixed](sharding.md) for new clusters |
| One slow machine in six (run 7) | It lost 3.5 to 4.5 vCPUs for five minutes, and its shards were rightly moved away. Two others lost 2. The next loss then left four trackers at the tunnel's limit | Open: six trackers of this kind have no room for both |
| Beyond the limit, goodput halves (run 5) | Each unanswered exchange is repeated at the successor, which redirects it: up to a third of all datagrams. The tunnel then queues requests for 2 to 6 s before the tracker sees them | Open |
| A cold start of 10M (run 6) | 15,000 servers register with 60 cold shards at once. Commits took 750 ms and leaders changed. Trackers then refused 300,000 joins a second while many threads were 20 to 40% busy, probably because of limits that they had measured in that burst. A third of the machines also lost 2 to 4 vCPUs, and a round trip between trackers took 20 to 60 ms | Open. Whether 30 trackers carry 10M after a gradual start is **not known** |
| In run 6, the slowest tracker's snapshot copies were cancelled 267 times in 200 s | An election timeout cancelled each download | [Fixed](bugs/restarted-snapshot.md) |

### What stands in the way
The trackers' CPU is 2.2 times the limit, and a typical list 1.9 times. [serving-time.md](serving-time.md) has what is left in the serving thread.
Neither decided these runs. A tracker's tunnel thread is 60 to 70% busy at 36,000 exchanges a second and saturates at 60,000 to 110,000, while a zone's loss needs 55,000 and its retries half as many again.
Only fewer datagrams, or a network in the kernel, would change that. Run 3 shows the margin on good machines, and runs 2 and 7 its absence on bad ones.

## Runs before release 0.4.0
They took 477 core-hours, all on EPYC of the fourth generation. Runs 10 and 11 had 24 generators, and the other runs of 2M had 20. From run 12 on, the trackers were the machines with the least steal in a short test, and the generators added the whole delay to what they sent.
Faults came within 2 s of the scenario's times, but 7 s late in run 16. Steal is the range of the six trackers' means, in vCPUs.

| | Commit; scenario; seed | Steal | Outcome |
|---|---|---|---|
| 10 | f9c5b9fa8; `zone-faults`; 608 | 0.5 to 1.8 | Valid. 3.5% refused, and a rise of 35 points. The tracker's loss was harmless, but [planned moves](busy-moves.md) overloaded the cluster twice, and the zone's loss did for good |
| 11 | **69c42da3a, as in run 3**; the same seed and machines | 0.4 to 2.1 | Void: two generators lagged. 6.2% refused, a rise of 60 points, and overloaded before any fault. So the machines made run 7 bad; nothing suggests a regression |
| 12 | Fewer moves, a slower catch-up, and the clients' fixes, not yet committed; `zone-faults`; 609 | 0.3 to 1.7 | Void: one generator hung in a read of a tracker's metrics, now fixed. Good for 300 s: after the tracker's loss, list p99 was 0.76 s and 9 live sources expired. Then two trackers lost 3 to 4.7 vCPUs, and the zone's loss overloaded the rest: 6.9% refused |
| 13 | 6e86fc299 with [all four changes](busy-moves.md), which landed as 624bfc575; `peak`; 610 | 0.2 to 1.6 | Valid. **The gate is missed only by 1.2% of refusals**, 95% of them in the first 180 s. One tracker had lost 4.3 vCPUs during the initial joins. The pause gave a list p99 of 0.65 s |
| 14 | b29f1edf4; `homes-peak`; 611 | | Stopped before its start: I had allowed 2 minutes for the caches' history, which every generator computes for all 2M viewers. 11 were enough |
| 15 | The same, with heaps of 12 GB | 0.4 to 2.8 | **Void**: two generators lagged, and a mistake of mine left out the trackers' faults. **Overloaded throughout**: 24% refused, 144,000 viewers a core, and 0.21 datagrams a viewer and second. Serving threads were 75 to 90% busy also without steal |
| 16 | 1a6050080; `zone-faults`; 615 | 0.2 to 1.2 | Valid by the lab's rules, but see the clocks. 0.8% refused, and a rise of 20 points. It recovered within 50 and 85 s of the losses. The first minute had 284,000 viewers a core |
| 17 | 1a6050080; 200 s of `peak` at 0.25 on 3 trackers of 4 vCPUs; 613 | 0.2 to 2.3 | Void: the power loss interrupted the map's upload. 1.3% refused. One tracker lost over half of its CPU throughout, so after the loss a single one led five shards. Run 8 had met the gate |
| 18 | The same at 0.05, on 3 of 2 vCPUs; 614 | 0.1 | Valid; the gate is met. List p99 was 0.47 s after the loss, and no live source expired |

A first attempt at 17 and 18 never started, because my certificate lacked the machines' names. Two more runs measured [the start of 15,000 servers](large-clusters.md#servers-that-start-together).

### False violations from drifting clocks
Run 15 reported 2 violations of `slots` and 1 of `live_source`, and run 16 reported 35 and 106. The machines had then run for over an hour, and ICMP timestamps showed their clocks up to 157 ms apart, where the checker was told 50.
In each of run 15's three, the missing release or report followed within 30 ms, on a machine whose clock was 148 to 157 ms ahead. I checked the recorded observations again:

| Observations | As recorded | Checked again |
|---|---|---|
| Run 16, the 15 generators whose offsets I had measured | 51 | 0 with those offsets subtracted, and a tolerance of 50 ms |
| Run 16, all | 141 | 0 with a tolerance of 200 ms |
| Run 15, all | 3 | 0 with a tolerance of 200 ms |

`lab host` should measure its offset from the other hosts, and void the run. It does not.

### Still open
| Observation | Likely cause |
|---|---|
| In runs 12 and 16, a tracker lost both shards to steal that soon ended, and stayed idle while two others led three. In run 16, the next loss then gave a survivor four | The cost of an overload bars a tracker for 10 minutes, also as a successor. That suits a slow machine, but not passing steal |
| In run 13, a shard that had refused joins for 140 s ended 1.4 times as large as the mean, and refused them for 200 s more | Not found. The split planner may have taken it for small, and given it titles |
| An overload lasts 20 to 40 s even when the demand fits again | [The tunnel's queue](busy-moves.md#not-tried), which the tracker cannot see |
