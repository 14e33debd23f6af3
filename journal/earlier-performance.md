# Tracker performance before the runs with 2M viewers

This was `docs/performance.md` at 9fb4fcece.
Unless a section names a commit, its figures are those of release ec8b68cd. Trackers are real processes with authentication, three replicas and `fsync`, unless a row says `sim`. Viewers, servers, transfers and the network's delay are
[modelled](../docs/lab-cluster.md#cluster-mode) from a workload whose values are assumptions. The machines were AMD EPYC VMs on shared hosts, whose speeds differ by up to a factor of 2.
[lab-cluster.md](../docs/lab-cluster.md#report) defines the gate, the send rate and the rise of the server share.

## Viewers for each tracker core

`tools/benchmark-trackers 0.25 110 60`: `steady` with 500,000 full viewers on six trackers and 12 shards, on one machine of 32 vCPUs. Three runs of each commit, alternately. None had a violation.

| Measure | Target | 21da5f84 | Release dc6fd203 |
|---|---|---|---|
| Viewers for each busy tracker core | 2.5 times the release's | **185,000, 182,000, 178,000** | 94,000, 90,000, 97,000 |
| List p99 | 50 ms | 29 to 31 ms | 33 to 35 ms |
| Datagrams a viewer and second | 0.12 | 0.105 | |
| Longest pause of the collector | | 10 to 19 ms | 25 to 28 ms |

The gain is 1.9 times, which **misses** its target. There is no valid run with 2M viewers, where the target is 400,000.

## 1M viewers on separate machines

`scenarios/zone-faults.yaml --scale 0.5` on 6 trackers of 8 vCPUs in 3 zones, with 12 shards and [50 generators](../docs/lab-cluster.md#many-machines). The busiest tracker loses power during a crowd,
all clients are cut off for 20 s, and then a zone loses power. A tracker without power sends nothing. One run, with seed 305.

| Measure | Target | Result |
|---|---|---|
| Late pieces, of 120M; violations | 0.01%; 0 | 30; 0 |
| Send rate over normal, worst 5 s | 1.5 | 1.27 |
| Rise of the server share after faults, points | 2 | **2.6, which misses the gate** |
| List requests refused, apart from the cut | 0.1% | 0.032% |
| List p99 in the first 30 s | 50 ms | **53 to 80 ms** |
| List p99 in the worst 5 s after the power loss; after the zone's | 1 s | **1.2 s; 14 s** |
| Live sources expired in the minute after the power loss; after the zone's | | 7; 2,031 |
| Viewers for each busy tracker core | 400,000 | **93,000** |

After the zone's loss, one survivor got 106,000 datagrams a second, about the limit of its network, until shards were moved.

## 200,000 joins in a minute

`tools/benchmark-crowd` on 50 machines of 4 vCPUs, with six otherwise idle trackers. Each machine gave 2 vCPUs to the Python clients, and 2 to an account service and a server, which were busy for 32 and 21 cores in all.
A join gets a credential, a descriptor, the manifest of a 20-piece title, a list and 2 MB, with four TLS handshakes and no network delay. It ignores `join_delay_ms`.
In one run none failed, and p50 was 0.12 s. **p99.9 was 15 s, against a target of 4 s**: three machines fell behind. On 46 others, no join took 4 s.

That run predates the combined request and the account service's JVM settings. With both, a process that has just started needs 4.3 to 4.6 ms of CPU for each join at 67 a second, against 9.8 ms before; a warm one needs about 2 ms.
`tools/benchmark-joins` measures both, here on 2 vCPUs of an Intel Xeon.

## A failover on three trackers

`tools/benchmark-failover SEED`: `peak` with 500,000 viewers on three trackers and three shards, on one machine of 32 vCPUs. Seeds 401, 402 and 403, alternating with release 0.1; the host was busy during the first pair.
No violation, and ec8b68cd met the gate in all three.

| Measure | Target | ec8b68cd | Release 0.1 |
|---|---|---|---|
| List requests refused | 0.1% | 0.037%, 0.0001%, 0.037% | 29%, 0.003%, 0.025% |
| Live sources expired | 0 | **172**, 0, **226** | 7,390, 0, 25 |
| List p99 in the worst 5 s | 1 s | 691, 667, 631 ms | 281, 4.0, 4.0 s |
| The same, while leaders move back | 100 ms | **136**, 96, **129** ms | 238, 4.0, 4.0 s |
| List p99 of the run | 50 ms | **273, 271, 273 ms** | 93 s, 140 ms, 615 ms |
| Viewers for each busy tracker core | 400,000 | **131,000, 130,000, 128,000** | 164,000, 209,000, 199,000 |

## Behind a packet limit

30,000 viewers on six trackers, each behind an nftables limit of 1.2 times the busiest one's normal datagram rate; three seeds, no violation. `scenarios/packet-limit.yaml` is the first row with the lab's own limit.

| Fault | Send rate; the limit is 1.5 | Rise in points; the limit is 2 |
|---|---|---|
| All clients cut off for 10 s | 1.27 to 1.29 | 0.1 to 0.2 |
| A tracker killed | 1.06 to 1.13 | 0.2 to 0.5 |
| All clients cut off for 60 s | 1.31 to 1.33 | 0 to 0.3 |

In `sim` at scale 0.05, `tracker-outage` and `quorum-loss` (two minutes without any quorum) meet the gate narrowly: 1.49 and 1.43 times the rate, and a rise of 1.5 and 0.9 points on six and three trackers.
`mass-return` **misses the rise**, with about 4 points against its `--reference` run, after every viewer has crashed: the partition has used up the pieces that they had fetched early.

## Overload

`tools/benchmark-overload scenarios/NAME.yaml [--mode sim]`: 30,000 viewers at three times the capacity of three trackers, on 8 vCPUs; one run each. The CPU rows replace `packet_limit` by `cpu_limit`.
The targets: 99% of clients have a reply within 3 s, goodput stays at 90% of its peak, no source expires, and the gate is met. `member-overload` **misses** the first and the third.
"Explicit" also counts clients that waited for a time to return from an earlier reply.

| Scenario; limit | Mode | Explicit | A reply within 3 s; after the first 40 s | Goodput | Server expiries | Peer expiries |
|---|---|---|---|---|---|---|
| `member-overload`; packets | Real | 99.79% | 96.4%; 99.6% | 96% | 0 | Unlisted 0.3% of the time |
| | `sim` | 99.76% | 96.0%; 99.5% | 95% | 0 | 0.4% |
| `member-overload`; CPU | `sim` | 99.77% | 96.6%; 99.99% | 98% | 0 | 0.5% |
| `join-overload`; packets | Real | 99.96% | 99.6%; 99.6% | 99% | 0 | 0 |
| | `sim` | 99.96% | 99.6%; 99.6% | 99% | 0 | **1** |
| `join-overload`; CPU | `sim` | 99.99% | 99.9%; 99.95% | 99% | 0 | 0 |

## Fault schedules

| Run | Size | Violations | Other failures |
|---|---|---|---|
| `lab faults scenarios/fault-loaded.yaml --seed 100001`, in `sim`: trackers at 70% of their limits | 10,002 schedules, 252M listings | 0 | **3 were still paced** 60 to 90 s after the last fault, with a demand near the limit. A more lenient check than today's judged this run |
| `lab faults scenarios/fault-base.yaml`, in `sim` | 3,000 schedules, 24M listings | 0 | 0 |
| [Random faults on real processes](../CONTRIBUTING.md#random-faults-on-real-processes), on one machine | 8 runs of 8 minutes, 3.4M listings | 0 | 0 |

## Recovery without an operator

`unshare --mount --net tools/benchmark-recovery`: three trackers with 6 shards, and 20,000 viewers. Two valid runs on 10 vCPUs, without a violation in their audits.

| Case | Until | Seconds; the target is 30 |
|---|---|---|
| A restart 30 s after another tracker's death | Every group has a leader | 4.0, 4.9 |
| One disk is full for 5 s; all are | Ready | 0.5, 0.5; 2.7, 2.7 |
| A leader cannot store the map | It leads nothing, and is not ready | 5.6, 5.4 |
| An empty disk whose `seeds` have all been removed | Ready | 3.5, 3.6 |

## Sizing

On one machine, release 0.1 used 0.13 cores for each shard plus 3.8 cores for each million viewers, [up to 2M](release-results.md#steady). Release ec8b68cd needs about 1.6 times as much. **The table is extrapolated** from that,
with at least twice the CPU and one tracker down.

| Viewers | Shards | Busy cores | Trackers | Heap of each |
|---|---|---|---|---|
| 100,000 | 3 | 1.2 | 3 of 2 cores | 2 GB |
| 500,000 | 6 | 4 | 3 of 4 cores | 4 GB |
| 2,000,000 | 12 | 15 | 6 of 8 cores | 6 GB |
| 10,000,000 | 60 | 73 | 30 of 8 cores | 6 GB |

- Each machine's network must carry its share of the viewers' datagrams with one zone down.
- The heaps hold every viewer, but not every [dormant peer](../docs/architecture.md#caches). With the caches of `homes`, a shard had about three members for each lease, and [refuses](../docs/guarantees.md#retention) the dormant ones first; double the heap to keep them.
- One thread runs a shard. Keep a shard below 200,000 viewers. Unneeded shards cost CPU, because every server reports to each.
- Add `-XX:+AlwaysPreTouch`, as the systemd unit does. Without it, page faults made some pauses last 100 to 500 ms on a VM.
- Set `net.core.rmem_max` to at least 4 MiB, and transparent huge pages to `madvise` or `always`. `bin/sowatch tracker` takes a quarter of the
  machine's memory as its heap, unless `SOWATCH_JAVA_OPTIONS` has `-Xmx`.
- `tools/benchmark-trackers SCALE WARM_UP_SECONDS SCORED_SECONDS` prints the CPU of each kind of thread, and the collector's pauses.
- `tools/benchmark-shard` replays one simulated shard alone. On a busy Xeon VM, `shard-sample`'s 167,000 viewers took 171 MB on the leader and 24 MB on each replica, an exchange 7.5 to 9 µs, and the start of a term 150 to 220 ms.
