# The simulator

## Problem
Ranking can be judged only at full size: the product leaves 31.5% of the bytes to servers at 40,000 viewers, 16.2% at 300,000 and 5.0% at
2M. A full run is 400M pieces, each with a transfer and an exchange through production code, and it must be repeatable from a seed.
All timings below are from a 32-core machine that other jobs kept at a load of 25 to 55, one run each, so they show only large effects.

## Parallelism
| Option | Verdict |
|---|---|
| One event queue | About 47 µs a piece on one core is 5 hours |
| Partition by title, so that transfers stay inside a partition | One title has 9% of the viewers, every server serves all titles, and viewers change titles. Not built |
| Optimistic (Time Warp) | Production state cannot be rolled back. Not built |
| **Random host groups and one task per shard, in conservative 10 ms windows** | Balanced whatever the workload, and the same groups run in real time across machines |

The shortest path (2.5 ms one way) would be the exact lookahead, with four times the barriers. Instead a message carries its true arrival
time, and a rate change that is delivered late applies retroactively. Only a request inside one group (7.5 ms) starts up to 2.5 ms late.

The number of groups depends on the scenario alone, and each pair of tasks has its own queue, so threads cannot affect the order of anything.
A tracker's admission controller is shared by its shards; it runs between windows, and only if the scenario sets a limit.

## Transfers
A global max-min solver would couple all groups. Each link advertises its fair level, and a flow runs at the lesser of its two levels, which
is exact when a viewer has one download and converges otherwise. Exact levels on a saturated server would change hundreds of rates at
each arrival, so a link is reallocated only when it is off by 2%; on a peer's link any arrival exceeds that. Departed sources stay silent
even after leaving with notice, which is pessimistic: a real host would often reset the connection.

## Steady state
Arrivals are run through the previous 12 mean session lengths, and the survivors are the initial viewers. This needs no formula for the joint
distribution of position, cache and remaining time under seeks. Assignments still need to settle, because early viewers see few peers: at
300,000 viewers the cross-ISP share of received bytes is 47% at 35 s, 40% at 75 s, 39.1% at 95 s and 38.7% at 115 s. The 90 s warm-up is
therefore slightly pessimistic.

## Speed
The profile is flat and consists of first touches: a viewer with its checker and shard records is about 4.5 KB in dozens of objects, and
is cold at each of its events. `steady` at 2M viewers, with 60 s scored, took 3,080 CPU-seconds and 18.1 GiB; 9 GiB of that is live.

Three changes went in together, so their own gains are known only from the profile; together they took a 300,000-viewer run from 491 to 401 CPU-seconds:
transparent huge pages; a field for the most recent title in `PieceInventory`, whose map lookup had 16% of the samples and now has 7%; and a two-level
timer wheel. I expected the wheel to remove the 7% spent appending to 8,192 cold buckets; scheduling fell to 4%, but sorting pages costs 3%.

## A wrong guess: the bound
The first run had a server share of 31.5% under a bound of 34.2%. About 9% of viewers are replaying their own caches after a backward seek. They count in
the bytes played, and I had left them out of the bound's denominator. Counting them as matched lowered the bound by that share (17.1% to 15.3% at 300,000).

The bound is exact and unsampled. Greedy matching by interval end is optimal only if each peer holds one range, which seeks break, so augmenting
phases follow; a test compares it with Kuhn's algorithm. It takes under 2% of a run.

## Overload
Three times the admission limit from joiners that wait and retry would be 5.5M more agents in memory. Each attempt is instead a new viewer that
leaves when it is shed, which offers the trackers the same load. It does not load the servers' direct path as waiting viewers would.

## One runtime, with a CPU cost and a packet limit
The serving thread and the leader had been written again here and in the client tests. The copies had no queue, no overload control and no stalled state, used batches of 10 ms instead of 20, and
stepped down after one timeout instead of six. All three now run `ShardRuntime` on an injected scheduler, log and transport. A task of a window is a tracker, not a shard, because its threads share a packet limit.

**Calibration.** Release 0.1, one shard, 100,000 viewers, on a 32-vCPU EPYC VM with a load of 10 to 40; the serving threads' time is from `schedstat`, every 2 s.

| Exchanges a second | Of them refused | Cores |
|---|---|---|
| 9,300 | 0 | 0.24 |
| 16,200 | 0 | 0.35 |
| 23,700 | 0 | 0.47 |
| 43,000 to 45,600 | 17,700 to 18,200 | 0.75 to 0.91 |

An exchange costs 16 µs at the margin and 20 on average. A refusal costs 13 to 20 µs with the storm's compilation; [a quieter machine](shedding-members.md#cause) gave 13 and 9 to 10. The model takes 16 µs, and 70% for a refusal.
It has no cost for replication, collection or a cold JVM.

**The collapse.** `packet-limit.yaml` with the clients of 33d20ae and the old saturation detector, at 098f296, one seed:

| | Real trackers behind nftables | `sim` |
|---|---|---|
| Requests in the busiest 5 s, over normal | 5.6 | 5.6 |
| Server share: normal; worst | 9%; 51% | 8.9%; 53% |
| Later | 32% after 100 s | 13% after 30 to 40 s |

The peak agrees, and the model recovers sooner. The cause of that difference was not examined.

**The cost of the injection.** The serving threads' CPU for each exchange, with 100,000 viewers on one shard and 8 vCPUs, alternating: 19.6, 19.3 and 19.7 µs before 098f296, and 19.7, 20.0 and 19.8 with it.
The pacer that followed was not measured by itself.

**What the CPU cost found.** In `peak` at 2M viewers, shard 3 failed over to the tracker that led shard 10, on the same one of seven threads. That thread paced 56,000 exchanges a second for 140 s,
and 0.41% of lists were refused. Successors had been chosen by the load of whole trackers. They now prefer an idle thread. A tenth of the size, with ten times the cost, then met the gate without pacing.
Two shards that fail together can still meet on one thread.

## `homes`: speed and memory
Times are on 8 cores of an AMD EPYC guest. The profile is still flat, and of first touches.

| Change | Its own gain | Measured on |
|---|---|---|
| `PieceInventory` keeps the playing title in its field. Evicting from a cached title had moved it into a hash map with every piece | 77 to 68 s; for the sticky baseline, 63 to 58 s | `homes-sample`, 100 simulated seconds, one run each |
| Prefetching for baseline viewers, and for the source of a request | 58 to 56 s for the baseline; 68 to 71 s for the product, which is within the noise | The same |
| A longer footprint, with paths and lease windows before the dormant links | 83 and 74 s to 71 and 69 s | 120 simulated seconds, alternating |
| The baseline's tracker reads a list from consecutive memory, and gets cached titles only when they change | None at 20,000 viewers, where a swarm fits the cache. At 2M, drawing members had 6% of the samples; not measured there again | |
| The matching of `server_share_bound` grows its trees in turns | From over 100 s a snapshot, unfinished, to 9% of a run | `homes-quarter` |

The matching's depth-first phases had been fast because a source had about one range. With nine, one search ran through a whole hot title, and left the other roots nothing. Its snapshots also queued up and took the simulation's threads.

**`homes` at 2M viewers does not fit in 28 GiB**, which was the aim. The product had 22.4 GB live when 1.8M viewers had started, and was in back-to-back full collections; 500,000 viewers take about 8 GB. A viewer has 3.8 tracker links and shard members in place of one,
at about 1.5 KB each with the checker's state, and the coarse model's caches take 2.4 GB. No class is above 4%, apart from arrays. I estimated the possible cuts in the lab at 4 GB of the 9 that are needed, and made none.
At 7 s or more for each simulated second, a run would also take over 90 minutes on such a machine. `homes-quarter` keeps the swarm sizes, and takes 25 minutes.

## The model in detail

| Part | Real code | Modelled | Left out |
|---|---|---|---|
| Viewers, servers | `ViewerAgent`, `ServerAgent`, `UploadGate`, `PieceInventory` | Sessions by the clock; each host's clock offset and drift; descriptors with the 6 nearest clusters | Hashing time, disks, the account service and its outages, credentials |
| Routers | Classification, rendezvous, punches | Mappings and filters that expire after 30 s. A handshake takes one round trip over QUIC and two over TCP. Without UDP, exchanges go over HTTPS after 1 s | Keep-alives, shared routers |
| Transfers | | Two round trips (three on a new connection to a server), then a fluid flow with max-min fair shares of the uplink and the downlink. Departed and unreachable sources are silent; full ones refuse | Slow start, congestion between ISPs |
| Trackers | `ShardRuntime` with its shards and overload control, `SplitPlanner`, `SuccessorPlanner`, `IsolationDetector` | CPU time and receive buffers, commit delay, quorums, elections, deposed leaders that go on deciding, loss of uncommitted batches, recovery after a restart, delayed maps and routes | Raft's messages and CPU time, encoding, cryptography, moves for load, changes of members |

Runs start in steady state: the arrival process is run through the past, which gives positions, caches and remaining times their stationary
distribution. The warm-up only lets assignments settle. Viewers start within 20 s, or over all but the last 75 s of a warm-up longer than 95 s.

Devices' earlier sessions run in a [coarse model](earlier-sessions.md) of the policy's own eviction rule. For `sowatch` at 2M viewers that takes 330 s on 8 cores.

Rates are approximate in three ways. A message between hosts takes effect up to 10 ms late if the path is shorter than that. A link is
reallocated only when it is off by more than 2% of its capacity. A viewer's concurrent downloads reach their fair rates after a few round trips.

On 8 cores of an AMD EPYC guest, `homes-quarter` (500,000 viewers, full swarm sizes) takes 1.7 s for each simulated second. By extrapolation, `homes` needs `-Xmx44g`.
Tracker *i* is in zone *i* mod `zones`. A refusal takes 70% of `exchange_microseconds`. Without `measures_scheduling_delay`, a tracker collapses below its fixed cost.
With a `copy_budget_percent` above 0, every uploader allows copies. Descriptors follow a server's change of address after 4 s.

`lab faults` adds 3 to 16 events to each schedule.
With a `packet_limit` or `cpu_limit`, as in `fault-loaded.yaml`, a schedule also fails if over 10% of the exchanges are paced or get no reply 60 to 90 s after
its last fault. A pace is excused if the same run without the faults is paced too.

## Diagnostics

The report's `diagnostics.cohorts` has `all`, each decade of title rank, and each title and ISP that an event names. Shares here are of bytes
received and pieces accepted, so they differ from the report's own, which are of bytes played and pieces due.

| Key | Meaning |
|---|---|
| `server_share_by_cause` | `start` (the first two pieces after a join or seek), `rescue` (after a failed attempt), `direct`, `assigned` |
| `late_share_by_cause` | The outcome of the piece's first failed attempt, or `start`, or `no_failed_attempt` |
| `attempt_share_by_outcome` | `sound`, `corrupt`, `departed`, `unreachable`, `reset`, `busy`, `invalid_ticket`, `not_held`, and cancelled ones: `abandoned`, `connecting` |
| `latest_map_share`, `cost_per_byte` | Of viewers that are not playing from a cache or a deep buffer; the map cost, for ISP cohorts |
| `series` | The main shares for each 10 s, warm-up included |

Beside the cohorts are `splits`, each shard's `terms` and exchange rate, and `busiest_shard_over_mean_worst_10s`.
