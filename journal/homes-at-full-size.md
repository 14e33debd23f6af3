# `homes` with 2M viewers on twelve trackers

## The starting point
Two runs of 92c502a9, one of each scenario and both valid, asked whether six trackers fail for lack of capacity or through their control loops. Both are true: twelve trackers carried the reference workload, but not `homes`, with half of their vCPUs idle.

The trackers had 8 vCPUs each, in three zones, with 24 shards and heaps of 12 GB. 24 generators of 8 vCPUs ran the viewers, 94% of them as protocol viewers. Trackers, Raft, `fsync` and UDP were real, with an MTU of 1,500; viewers, servers and the round trip of 30 ms were modelled.
The machines were AMD EPYC VMs that lost 13 to 22% of their time to steal on average, and one up to 60%. Packets crossed a tunnel in user space. In `zone-faults-12`, the zone's loss came 17 s late, and the restarts 18 and 35 s late.

| 92c502a9 | `zone-faults-12`, seed 7101 | `homes-zone-12`, seed 7102 | Limit |
|---|---|---|---|
| Gate | Met | **Missed** | |
| Violations; late pieces | 0; 3 of 14M | 0; 25 of 13M | |
| List requests refused | 0.04% | **6.9%** | 0.1% |
| Rise of the server share | 0.5 points | **24 points** | 2 |
| Unanswered needs | Under 0.5% in any 10 s outside the cut | 2.6%; **9 to 12%** from 40 s after the zone's loss on | 1% |
| List p50 before the faults, without the round trip | 29 to 34 ms | 39 to 43 ms | About 3 ms, for one commit |
| List p99 then, by 5 s | 88 to 311 ms | 211 ms to 21 s | |
| Worst p99 in the minute after the tracker's loss; the zone's | 20 s; 0.5 s | 23 s; 39 s, and 54 s at the end | |
| Exchanges a second before the faults | 220,000 | 329,000, 72% of them heartbeats | |
| Trackers' CPU then | 9.7 cores | 14.9 cores | 3.3 and 4.5: 11 µs an exchange, and 0.9 cores |
| Leading threads' busy time: median; 90%; last | 25; 37; 53% | 42; 66; 88% | |
| Machines' time: user; kernel; disk; stolen; idle | 9; 18; 1; 16; 56% | 14; 20; 1; 13; 52% | |
| From a tracker's loss until its shards were served | 1.0 to 1.2 s | 0.9 to 1.3 s | |
| From a zone's: half of its shards; all | 0.6; 0.7 s | 0.9; 1.2 s | |

| Why the last were last in `homes` | Suspected cause |
|---|---|
| Shard 23 refused 2,000 to 18,000 exchanges a second for nine minutes, with 100,000 viewers and its thread 79 to 96% busy | The planners count admitted viewers, not CPU time or refused demand |
| Up to 23% of the exchanges got `NOT_LEADER`, and up to 104,000 datagrams a second were discarded | A late exchange is repeated at the successor, and each of 35 planned moves redirected a whole shard |
| Up to 49,000 live sources expired in 10 s, and servers sent 30% of the bytes | A pace above 15 s unlists peers, whose viewers then ask for repairs |
| Machines with 45 to 60% steal kept their shards for about 2 minutes of both warm-ups | Not traced |
| Twice, about 3,000 servers expired, and 3,700 requests got `NO_SOURCE` beside idle servers | A shard that has not heard its servers says that there is no source |

On one idle machine, `homes` with 500,000 viewers took 4.0 cores in one run: 2.5 for serving and 1.0 for replication. A profile of aceb207e there, on a Xeon beside other work, divides the trackers' samples as follows:

| Part | Share |
|---|---|
| Serving threads: the shard's logic, with its timers | 36% |
| Opening and decoding; sealing and encoding | 8%; 3% |
| Sending; receiving and polling | 9%; 5% |
| The rest of the serving threads | 7% |
| Replication: network; log; applying; other | 11%; 6%; 4%; 2% |
| Compiler, collector and control plane | 9% |

## Questions for separate machines
One machine cannot generate 2M viewers of `homes` through faults, and has no steal, power loss or network.

1. Do the scripts, NTP and the comparison of clocks work on separate machines? Eight machines of 2 vCPUs and 20,000 viewers answer that.
2. After the first changes, what still keeps `homes-zone-12` from the gate? That needs the full 36 machines, once for each build.
3. Does the final build meet the gate on two new seeds, does `zone-faults-12` still meet it, and what breaks first on six trackers?

## Runs
These are all runs at 2M; with the trial of the scripts, they took 685 core-hours. The method was that of the starting point, with NTP between the generators. Trackers ran on the machines as they came, with steal of up to 58%.
From run 2 on, the generators with the most steal in a test of 15 s were given back first. Six trackers had heaps of 24 GB. No run had a violation, or more than 15 late pieces of about 14M.

Runs 3 to 6 ran at the same time. Their first power loss was on time; their restarts came 12 to 18 s late, the cut and the pause 8 s, and the zones' losses 9 to 11 s. **The audit that follows a zone's loss therefore preceded it**, so only runs 1 and 2 check holdings after one.

| | Commit; scenario; seed | Gate | Refused | Rise of the server share | Unanswered, worst 10 s | What happened |
|---|---|---|---|---|---|---|
| 1 | da807466; `homes-zone-12`; 8101 | **Void**, and missed | 0.003% | **2.2 points** | **1.6%** | Two generators lagged 121 and 129 ms. It showed [the cause of saturated-shard](bugs/saturated-shard.md), a [send throttle](send-throttle.md) that took steal for congestion, and 25 planned moves |
| 2 | 44f92252; the same; 8102 | **Missed** | 0.07% | **3.9** | **4.4%** | Clean until the zone's loss. A survivor then had 50% steal, and one of its groups of two voters lost its majority for 4 s |
| 3 | ce79db5c; the same; 8103 | Met | 0.008% | 1.1 | **1.17%** | The worst 10 s began 18 s after the zone's loss, and include a planned move |
| 4 | The same; 8104 | Met | 0.00004% | 0.6 | 0.52% | |
| 5 | ce79db5c; `zone-faults-12`; 8106 | Met | 0.008% | 0.7 | 0.21% outside the cut and the 30 s after it | |
| 6 | ce79db5c; `homes-zone-6`; 8105 | **Missed** | **1.1%** | **53** | **55%** | See [six trackers](#six-trackers) |

Little of the product changed between runs 2 and 3, so run 2's failure can recur on such a machine. Two of the three valid runs of `homes-zone-12` exceeded 1% of unanswered needs.

## Where the time goes now
The first 60 s of scoring, before any fault. The machines differ from those of the starting point, so the gain is only [measured on one machine](speed-comparison.md).

| ce79db5c | Run 3 | Run 4 | Run 5, the reference workload | Limit |
|---|---|---|---|---|
| Exchanges a second | 262,000 | 266,000 | 215,000 | |
| Trackers' CPU | 9.0 cores | 9.6 | 6.6 | 3.8, 3.8 and 3.3: 11 µs an exchange, and 0.9 cores |
| List p50, by 5 s, without the round trip | 34 to 38 ms | 35 to 39 | 34 to 37 | About 3 ms; the rest is mostly the wait for a batch |
| List p99 then | 63 to 232 ms | 78 to 535 | 60 to 243 | |
| Worst p99 in the minute after the tracker's loss; the zone's | 0.4; 7.0 s | 0.3; 2.4 s | 1.3; 0.6 s | |
| Leading threads' busy time: median; 90%; last | 25; 35; 39% | 29; 34; 38% | 18; 22; 27% | |
| Machines' time: user; kernel; disk; stolen; idle | 8; 17; 1; 7; 67% | 9; 17; 1; 11; 63% | 6; 16; 1; 7; 70% | |
| From the start of a tracker's cut until its shards were served | 1.1 s | 1.2 s | Not read | |
| From a zone's: half of its shards; all | 1.1; 1.3 s | 1.2; 1.4 s | Not read | |

The busiest threads are those on the machines with the most steal. No shard stands out by its work any more. Profiles of four trackers in runs 3 and 4 divide their samples as follows:

| Shard's logic | Opening; sealing | Sending; receiving | Rest of serving | Replication | Other threads |
|---|---|---|---|---|---|
| 38% | 7%; 3% | 13%; 7% | 7% | 19% | 5% |

## Six trackers
They carried the steady load, the crowd and the first loss for a minute, with up to 0.9% of needs unanswered in 15 s. Two things then broke:

1. **Probably the machines' network.** With five trackers at 80,000 to 90,000 exchanges a second each, a fifth of the exchanges were redirected, and 114,000 replies a second were paced. The median thread was under half busy, and a third of the vCPUs idle. That rate is [the tunnel's limit](where-the-time-goes.md#method), which was not measured again.
2. **The rebuild of the emptied tracker.** Its 12 replicas had not all recovered when the zone was lost, 150 s later. Four or more shards had then lost two disks of three, and stayed without a leader. Playback went on from servers.

## What stands in the way
- **CPU is 2.4 to 2.5 times the limit.** The [shard's profile is flat](search-time.md), and [fewer exchanges](woken-links.md) cost delivery: `homes-quarter`, seed 701, rose from 16.41% to 16.64%, and to 16.73% with the spreader's weights, which were therefore removed.
- **After a zone's loss, every survivor is in every quorum of its groups.** One starved machine then delays shards that it does not lead, until the replicas are replaced after 120 s (run 2).
- **Planned moves follow a zone's loss within 30 s**, and each redirects a shard. Runs 2 to 4 all had their worst seconds then. Whether the moves cause that was not isolated.
- A [lasting overload behind a queue](hidden-queue.md) is not controlled (run 6), and [a sudden doubling](brief-overloads.md) lowers the goodput below 80% for some seconds.

## Wrong guesses
- That saturated-shard was a shortage of CPU time. It was the heap's share.
- That steal is a property of a machine's load. On these VMs, a process that never sleeps saw almost none, and one that sleeps every millisecond up to 48%, so each hand-off between threads is expensive.

## Promises that were restated
H4: intervals with an offer can be 13 or 20 s. C25: a dormant peer renews within 295 s. C16: the usual joins pass for a minute after a measured capacity has fallen. C11: `DEFERRED` can answer a join. V22: clients' timeouts. The 15 s and 5 s of the fourth promise are unchanged.

## After the fixes that followed
**Question.** The heap's budget, the reports' deduplication, the balancer's targets and the moves of idle peers have changed since. Does `homes-zone-12` still meet the gate, and are holdings intact after a zone's loss that comes before its audit? One run on the same 36 machines answers that.

7300167c ran once, with seed 9101, and took 112 core-hours. The tracker and the zone were cut off, 1.6 and 0.6 s after the scenario's times, and the tracker was then killed and emptied. No generator was replaced. The trackers had 1 to 13% of steal before the faults.

| Gate | Violations; audits | Late pieces | Refused | Rise of the server share | Unanswered, worst 10 s | Worst p99 after the tracker's loss; the zone's |
|---|---|---|---|---|---|---|
| Met | 0; 316,158 | 2 of 13M | 0.00001% | 0.6 points | 0.18% | 0.36; 0.78 s |

No planned move fell in the 15 s after the zone's loss, and the seconds from 18 to 25 had no peak. The machines were also calmer than in runs 2 to 4, so this does not show that the earlier peak is gone.
Trackers used 10.2 cores before the faults, against 9.0 and 9.6 on other machines. The delivery cost was 20.0%, against 19.0 and 19.1% on other seeds.
On one seed of `homes-sample` in `sim`, 40dffb7d and 7300167c had the same cost to every digit, 16.02%.

**The gate has become stricter since these runs.** It now [counts refreshes that are deferred outside faults](restored-checks.md). Computed from their series, that adds 0.35, 0.39 and 0.18% to runs 3, 4 and this one, and 0.11% to run 5, so all four would miss the limit of 0.1%.
In the first minute, `homes` defers 0.12 to 0.15% for [peers that are listed intermittently](woken-links.md). The rest comes in bursts, probably from planned moves, since a new leader defers too. Scheduling a viewer's refresh after its source's next exchange could remove the first part, and has not been tried.
