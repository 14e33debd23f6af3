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
