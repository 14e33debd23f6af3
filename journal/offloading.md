# More threads for a busy shard

**One shard now serves 88,000 to 98,000 scripted exchanges a second, where it served 48,000 to 58,000.** While its thread is under 55% busy, nothing changes.

## Problem
In `homes` with 2M viewers, the busiest serving thread was 88% busy while half of the vCPUs idled. A profile at 500,000 viewers put 48% of the thread [outside the shard](datagram-cipher.md), mostly in system calls and the cipher.
Those once had [their own threads](failover-headroom.md), which were [merged](serving-thread.md) because they cost CPU time at every load.

Also, shard *s* was served by the thread of port *s* modulo 7. Placement kept such shards apart, but could not in older clusters, or with over seven shards on three trackers.

## Design
| Part | Why |
|---|---|
| From 55% busy, a receiver thread reads and opens, and a sender thread seals and sends. Below 22%, the serving thread takes both back | A hand-off costs CPU time, so it is made only for capacity. The gap is wider than the fall that offloading itself causes |
| Two helpers, not one | Each has about a fifth of the work, so the shard's thread remains the limit, and admission's estimate from its busy time stays right |
| The serving thread sends itself while 4,096 datagrams wait for the sender | That bounds the queue, and admission sees the delay as busy time. What has waited for 500 ms is dropped, since it may name silent sources |
| Opened requests wait in an inbox, which the runtime reads like its socket | The queue's order, its discards and the batching are unchanged, and so is the simulator |
| The receiver derives each session key | The cache is in the shard's rows. Grants are still checked on the serving thread |
| No offloading with under four processors, or under twice the sum of the threads' utilizations | It would only add work |
| With eight processors, each replica has its own thread and runtime | A follower's redirects and held exchanges then leave the leader's thread. Ports, routes and firewalls stay as they are |
| A port's only leader reads its socket. With two leaders, the receiver thread does | A request names its shard only in the ciphertext. A leader that read for another would delay it by a batch |

Load reports still have one entry for each port, with the utilization of its busiest thread, because the control leader may be an earlier release.

## Measurements
One process with a real socket, log and `fsync`, one replica, and a throwaway generator of 100,000 scripted clients that ignore their pace. All shared 4 vCPUs of a busy Xeon host.
A scripted exchange costs the shard about 7 µs, against 16 in `homes`, so by the profile the gain there is about 1.6 times. Each cell has three alternating runs of 5 s. The generator could send about 98,000 a second.

| Design | Acknowledged a second, at full load | µs an exchange in all serving threads and helpers, at 10,000 a second |
|---|---|---|
| One shard, one thread | 49,800, 58,500, 47,800 | 18.9, 18.4, 17.5 |
| **One shard, offloading** | 87,700, 97,900, 97,900; its thread took 8.2, 7.8 and 6.9 µs | As above. If forced: 24.3, 23.9, 22.3 |
| Two shards on two ports | 92,100, 83,300, 83,300 | 22.4, 22.3, 20.8 |
| Two shards on one port and one thread | 51,600, 47,800, 55,300 | 21.6, 18.1, 20.8 |
| **Two shards on one port, a thread each** | 93,800, 96,400, 94,100 | 27.3, 27.6, 25.1 |
| The same, with the receiver's pause growing from 2 to 10 ms at low rates, not fixed at 3 | 94,000, 93,800, 99,100 | 25.4, 23.2, 23.7 |

Only the first two rows ran in one process. At 25,000 a second, offloading cost 5 to 11% more CPU time, and added 8 to 13 ms to the median latency.
So two leaders on one port cost a fifth more than they did, and placement still avoids that.

In `homes-zone-12` with 2M viewers, the two helpers had 11% of the trackers' samples, and the serving threads 65%.

## The other way: more shards
Twice the shards give the same capacity, but cost a fifth more at low load, as the table shows, and each adds a Raft group. They also double the servers' exchanges, which that test left out.
To avoid this, "Register each server with one group of at most twelve shards" (dda1cc73) gave each server half of 24 shards.

| `sim`: `homes-sample` with 15,000 viewers and 300 servers, one seed | Servers' exchanges a viewer and second | Delivery cost |
|---|---|---|
| 12 shards | 0.080 | 21.6% |
| 24 shards | 0.124 | 22.0% |
| 24 shards in two groups | 0.062 | 22.2% |

So the groups work, and that run had no refusal. But more shards also raise the delivery cost.

A title on few servers can lack all of them in its shard, and a shard cannot be added as quickly as a thread becomes busy. "Register each server with every shard again" (4cdf4635) removed the groups.

## Shared processors
I expected idle threads to be harmless, and first gave each replica one from four processors on. In a cold start of twelve shards, three trackers and the generator shared 4 vCPUs, each tracker counting all four as its own.

| Threads | List requests refused | Generator's lag at p99 |
|---|---|---|
| One for each replica, and offloading | 12.4, 5.8, 5.1, 0.36, 2.5% | 489, 221, 547, 158, 193 ms |
| One for each port, and offloading | 2.9, 9.6, 3.2, 14.8, 0.9% | 97, 755, 489, 401, 123 ms |
| One for each port, no offloading | 0.09, 0.98, 0.12, 5.3, 3.0, 0, 8.5% | 50, 7, 64, 113, 313, 63, 24 ms |

After the first runs, I raised the limit for a thread for each replica to eight processors. The later runs do not show that this helped, and refusals vary widely in all rows. The generator does lag more beside offloading, which probably takes its time. A build on the same vCPUs disturbed the runs with 2.9 and 5.3%, and other processes perhaps more.
The refusals that I looked at were all in the first 15 s. No run had a violation. With four to seven processors, two leaders can still share a thread, which then offloads.

## What stands in the way
The shard's own logic is on one thread, and is now most of its time. The tracker cannot tell whether other processes use its processors. The helpers' busy time is in no metric.
