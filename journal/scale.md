# Running on many machines

## Problem
`lab host` had only run as two threads of one process. The goal was `peak` with 2M viewers on at least 16 trackers and 100 generator machines, with a
power loss. 200 core-hours allowed two full-size attempts at first, and 230 more a third. [release-results.md](release-results.md#scale-across-machines) describes the machines.

## Attempts
| | Viewers | Trackers | Generators | Outcome |
|---|---|---|---|---|
| 1 | 40,000, `steady` | 3 x 2 vCPUs | 2 x 2 vCPUs, G1, one thread | Void: one host fell 30 s behind |
| 2 | 14,000, `steady` | 3 x 2 vCPUs | 2 x 2 vCPUs, ZGC, two threads | Valid; gate met over 15 s |
| 3 | 2M, `steady` | 24 x 4 vCPUs | 100 x 4 vCPUs | Void: trackers saturated in the warm-up, and most generators fell behind |
| 4 | 2M, `peak` | 48 x 4 vCPUs | 100 x 4 vCPUs | Void: 5 generators fell behind |
| 5 | 500,000, `peak` | 16 x 4 vCPUs | 50 x 4 vCPUs | Valid; gate met |

### 1. G1 is wrong for a generator
G1 was chosen because ZGC had suffered from slow first-touch page faults. Its pauses were 50 to 110 ms despite a 20 ms goal. ZGC with a pre-touched
heap gave a lag p99 of 5 ms. The load and thread count changed too, so the collector's own effect was not measured.

A host that lags by a retransmission timeout sees every reply as late, retransmits, and lags more. On one machine `HostTime` stops the clock, which
hosts cannot do. It was fixed later (below), and is the likely cause of attempt 4's failure. Delivering replies at the lagging host's own time was
rejected: a lease would appear to start before its predecessor ended on another host, which is a false `slots` violation.

### 3. The warm-up was a join storm
All initial viewers started within 20 s: 100,000 joins a second, on JVMs that had served nothing yet. Within 15 s, tracker machines had 3.5 of 4 vCPUs
busy and 0.7 stolen, dropped up to 74,000 datagrams a second, and lost elections. At 48 s, after the joins had ended, one tracker refused 212,000 of
266,000 exchanges with `NOT_LEADER` in about 3.5 s, and granted 4 lists. The tunnel used 0.8 to 0.9 of its one core, so the network shared the limit.
Why the redirect share was so high is not known. Admission control does not see dropped datagrams. Whether the trackers would have recovered is not
known either, because the generators exited.

A warm-up of over 95 s now spreads the joins over all but its last 75 s. Shorter ones, and so all scenarios in the repository, are unchanged. This
avoids the overload in the lab; it does not remove it from the product.

### 4. Nearly valid
The tracker count was doubled and the joins were spread over 75 s, together. Three hosts exited around the start of scoring and two at about 90 s.
`lab merge` refuses such a run. A throwaway program merged the other 95 results, **as a diagnosis and not a result**:

- 1.96M viewers, 13 of 88M pieces late, 0.17% refused (the limit is 0.1%), and 30.9 tracker cores. Two of the 95 hosts also exceeded the lag limit.
- 10,433 `slots` and `silence` violations, all about sources on the missing hosts; none remained without those sources.
- In the steady part, list p50 was 61 ms and p99 123 to 139 ms, with the round trip. Twelve sampled trackers dropped no datagram; their tunnels used
  0.4 to 0.5 cores.
- Two thirds of the refusals came in the first 20 s, while the failing hosts were retransmitting. The rest followed the power loss.

The power loss showed a product weakness. List p99 stayed above 2 s for 25 s, and a shard went 8.4 s without an acknowledgement. The two survivors
lost leadership 23 times with "Majority of the group dies", and one group reached term 11. Their logs show four contributors, which were not separated:

1. Young collections of up to 525 ms, against an election timeout of 500 ms. With one replica dead, a pause of either survivor stops the quorum.
2. Each new leader loads 33,000 to 47,000 records. That took 0.1 s alone, and up to 2.8 s when six shards loaded together.
3. The controller transferred leadership at least three times during the failover, and each transfer is another load.
4. With a tracker count divisible by 3, the founding placement forms disjoint triples, so two machines take the whole failover.

The largest ISP's cost update was also being published. In attempt 5 it had finished, the count was 16, and the shards were about 30% smaller: two
different trackers took over, within 1 s. Next to try: no transfers until a group's term has been stable for some seconds, overlapping replica sets,
and a smaller young generation.

## Batching transfer messages
A generator thread flushed to every host each millisecond, which with 100 hosts is about one message a write. It now writes to five hosts a
millisecond in turn, which delays a modelled transfer's message by up to 20 ms with 100 hosts and not at all with five. This was done from that
estimate before attempt 3, so its gain was not measured. A generator's tunnel still used 0.7 cores with 100 hosts.

## The first map push is slow
Host 0 needed 44 to 58 s from building the workload until every tracker had the map, over the 30 ms round trip. Attempt 4 met its start time by about a
second. It was not profiled.

## The feedback of a lagging host
A reply is queued at the real time of its arrival, and a lagging host's retransmission timer comes before it. Draining replies first, the obvious fix,
is the rejected one above: the viewer would use a lease before the checker's time for it. Instead, a viewer or server with a queued reply is
**suspended** until that reply's time, as if its process had paused. The lag still counts in list latency, and in the limits that void a run.

The first version ended the suspension when the reply was received, before its modelled delay, so with a modelled network it did not prevent the
retransmission. Its gain was not measured alone. In attempt 7, hosts that lagged by up to 7.4 s received at most 3% more replies than the others while scoring
and finished the run, where earlier ones had exited; the run was still void, and had 159 `live_source` violations, the first ones during the worst lag.

## Relaying transfer messages in a grid
With 100 hosts, each generator thread made 5,000 writes a second. Messages now take two hops in a 10 by 10 grid, through one thread that writes
every 9 ms to 18 neighbors: 2,000 writes a second for the process, at the same worst delay. A generator's tunnel went from 0.7 to 0.54 cores at 20,000
viewers, on different machines and builds. Most of the rest is probably its 11,000 datagrams a second, so the gain is smaller than the fivefold cut in writes.

## Later attempts
| | Viewers | Trackers | Generators | Outcome |
|---|---|---|---|---|
| 6 | 120,000, `steady` | 6 x 1 vCPU | 6 x 2 and 1 x 6 vCPUs | Stopped: the trackers dropped over half of the datagrams during the joins |
| 7 | 120,000, `steady` | 6 x 2 vCPUs | The same | Void: two hosts lagged |
| 8 | 180,000, `steady` | 6 x 2 vCPUs | 6 x 4 to 6 vCPUs | Valid; 1% refused, and only the slowest tracker dropped datagrams |
| 9 | 144,000, `steady` | 6 x 2 vCPUs | 4 x 6 vCPUs | Valid; gate met |
| 10 | 2M, `peak` | 32 x 6 vCPUs | 100 x 4 vCPUs | Valid; gate met |
| 11 | 1,152,000, `steady` | 48 x 2 vCPUs | 34 x 4 vCPUs | Void: two hosts lagged. 17% refused |

### 10. Valid
The second power loss was an operator's mistake. A kill of the tracker that was busiest at 15 s had been scheduled, and its replacement, for the one
that was busiest at 72 s, came 2 s too late. Both ran. The two shared no group, which was luck.

Against attempt 4, placement, leader balancing, the shards' memory layout, collector options and the tracker size had all changed, so no gain can be
attributed. Each of the four affected shards had one election, and its new leader loaded 58,000 to 73,000 records in 41 to 137 ms.

### 11. Small trackers were the wrong instrument
They were chosen so that 48 would fit the generators. But on these VMs a tracker's process gets a third of the busy time, and the kernel and tunnel the
rest, so the curve measures the cost of packets and the slowest VM. A serving thread's utilization includes waiting for a processor: in attempt 8, both
threads of one tracker were saturated at about 4,000 exchanges a second each, while the process averaged 0.6 cores.

Going straight to 100% efficiency was the second mistake. 48 trackers get 10% more exchanges for each viewer, from servers, and these machines lost 0.29
vCPUs to steal against 0.03 for the six, which may be a cause or an effect of saturation. They ran out of idle time at the end of the joins and stayed overloaded: 562,000 exchanges a second were sent
against a nominal 332,000, 59% were acknowledged, and sources expired. The two lagging generators make the run void, but are too few to explain that.

The runs of 12 and 24 trackers at 80% were set up but not started, because the budget ran out while the machines sat idle. Next: trackers of 4 vCPUs,
and the 80% load first.
