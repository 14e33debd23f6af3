# What release 0.1 measured

The runs up to 33d20ae, with the void ones. They are the baseline of later decisions, and describe that release's protocol and admission control.
[docs/performance.md](../docs/performance.md) has the current figures.

## Faults, overload and recovery

### Random faults on real processes

`--random-faults` replaces a scenario's tracker events. About every 18 s it draws a tracker fault of 1 to 60 s, so faults and recoveries
overlap, and two other events up to 4 s before it. In the last 45 s, every group must become ready again. A tracker that exits by itself,
or a group that does not recover, makes the run void.

| Target | Faults |
|---|---|
| Trackers | SIGKILL of one, two or all; SIGSTOP of one or all; lost requests or replies. With four trackers, losing two takes the quorum of several shards, and often of the control group |
| Disks | Return with an empty, old or corrupt disk, always on the same tracker; failing writes (`prlimit`) |
| Meanwhile | Cost and prefix updates; a crowd that splits a title; snapshots, after each MiB of log |
| Sources and viewers | Restarts on another port, pauses, changes of address, lowered slots, partitions; servers that are down, or unreachable from one ISP; datagrams lost, duplicated, delayed by up to 40 s, and replayed from another address for 7 minutes; trickling, corrupt, lying and accusing peers; clocks off by up to 1.9% |

Power loss, partitions between trackers, slow disks and clock steps need separate machines. Start trackers there, run the same scenario with
[`--trackers`](../docs/lab-cluster.md), give it a tracker event every 20 s to start audits, and apply the faults with the machines' own controls.

| Trackers, on AMD EPYC VMs | Commit | Runs | Minutes | Listings checked | Audits | Violations |
|---|---|---|---|---|---|---|
| Four, with the generator on 4 vCPUs of one machine, `--tracker-jvm-option=-XX:TieredStopAtLevel=1` and heaps of 512 MB. They used Nettle in 9 runs | cb0112d | 29 | 217 | 17.8M | 810,000 | 0 |
| Five machines of 2 vCPUs, on a fixed schedule: power loss on one and on all, full and one-way partitions, slow, full, empty, old and corrupt disks, a clock step of 1 hour | 3c5773a | 2 | 18 | 1.6M | 116,000 | 0 |

The runs on one machine had 9,500 to 13,400 viewers. None was void, and no replica logged a quarantine.
[The journal](retention-check.md#the-fourth-independent-check) has the seeds, the method and the runs on earlier builds.

In virtual time, 10,000 schedules from `--seed 400001` had no violation at cb0112d, with 70M listings checked and 1.9M audits. They are too short to end a
[retention epoch](../docs/architecture.md), so 500 more ran with `duration: 1200s`, from `--seed 420001`, also without a violation.

`scenarios/epoch-silence.yaml` ends two epochs while three groups of sources each pause for 294 s. One run at cb0112d, on four real trackers with
`--scale 0.005 --audit-share 0.5`, had no violation in 27,200 audits. About 3,500 of them came as the groups resumed.

Not drawn: a corrupt `identity` file, on which a tracker refuses to start until its disk is [replaced](../docs/runbook.md). Late pieces are not judged
in these runs.

### Availability

The row is one run at cb0112d on 10 vCPUs of an AMD EPYC VM. Six trackers and their datagrams were real, and transfers were modelled.

```sh
SOWATCH_TRACKER_SERVING_THREAD_COUNT=2 taskset -c 0-9 bin/sowatch lab run scenarios/NAME.yaml --mode cluster --scale 0.01 --threads 3 \
  --tracker-cpus 3-9 --report report.json
```

| Scenario | Target | Result |
|---|---|---|
| `tracker-failure`<br>`--duration 290` | A shard answers within 1.5 s of losing its leader; the gate on late pieces | The longest gap was 1.10 s, over a SIGKILL and a SIGSTOP. 0 of 1,439,680 pieces were late |

A shard's gap is the time between two acknowledgements at the generator (`shard_gaps`), so it includes the clients' search for the new leader.

A leader that can send but not receive is replaced as fast. In eight such partitions of 5 s, the longest gap was 1.15 s, with no late piece among 65,221 and no violation
(three trackers in network namespaces and 2,000 modelled viewers, on 2 vCPUs).

With one of three trackers dead, six pauses of the survivors, of 0.6 to 0.9 s, started no new term. A rolling restart, an added tracker and a removed one made
no piece late. [The journal](failover.md) describes both runs, and [replication.md](../docs/replication.md) the timeouts.

### Overload

The targets: goodput stays at 90% of its peak, 99% of the other requests are refused explicitly, and no live source expires. In the 60 s after `overload`,
no second has twice the mean request rate. `tools/benchmark-overload` runs a scenario on real trackers, with modelled transfers, and checks them from the
report's series. All runs were on AMD EPYC VMs.

**With a fixed `admission_limit`**, one run at cb0112d on six vCPUs met every target:

```sh
tools/benchmark-overload scenarios/overload.yaml --scale 0.005 --duration 250 --threads 4 --tracker-count 3 --report overload.json
```

Of 17,850 exchanges/s, 5,110 to 5,430 were acknowledged in every 10 s (94%), and over 99.99% of the rest refused. No live source expired, and the
gate was met. The busiest second afterwards had 1.78 times the mean. It holds the leave notices of the storm's viewers, who all leave at once.

**By default** a tracker [sheds by measured saturation](../docs/architecture.md). `join-storm` triples the load for 40 s, on trackers that are pinned to few vCPUs.
Goodput holds and no source expires while a tracker has the CPU to refuse the storm, but **one run missed the 99%**. **Three trackers that share one vCPU may miss every target.**
The table lists every run of the current admission code: three at cb0112d, and then three at af8b5fc, on a shared machine;
[the journal](saturation-detector.md#runs-after-the-corrections) has the method and the runs of earlier commits.

```sh
SOWATCH_JAVA_OPTIONS="-Xms6g -Xmx6g -XX:+AlwaysPreTouch -XX:-UseZGC -XX:+UseParallelGC -Dsowatch.nettle=true" taskset -c 0-7 \
  tools/benchmark-overload scenarios/join-storm.yaml --report storm.json --threads 4 --scale 0.025 --tracker-cpus 0:1:2
```

| Viewers; options for three trackers | Offered a second | Acknowledged a second: before; in the storm's worst and best 10 s | Rest refused | Sources expired | Generator lag at p99; void above 100 ms |
|---|---|---|---|---|---|
| 30,000; `--tracker-cpus 0:1:1 --shard-count 1` | 28,900 | 7,260; 13,440 to 17,310 | **98.85%** | 0 | 1 ms |
| 50,000; `--tracker-cpus 0:1:2` | 61,200 | 12,810; 31,390 to 39,190 | 99.39% | 0 | **275 ms** |
| The same, with `--threads 5` on 10 vCPUs and the generator's default collector and cipher | 62,300 | 12,520; 34,650 to 41,530 | 99.59% | 0 | 3 ms |
| 30,000; `--tracker-cpus 0:1:1 --shard-count 1` | 32,500 | 7,240; 17,410 to 21,530 | 99.03% | 0 | 1 ms |
| 50,000; `--tracker-cpus 0:1:2` | 59,300 | 12,450; 31,670 to 37,670 | 99.95% | 0 | **181 ms** |
| 10,000; `--tracker-cpus 0` | 14,600 | 3,260; 6,850 to 8,540 | 99.90% | 0 | 0 ms |

- Goodput rises because admitted viewers add heartbeats. It never fell below 95% of its peak so far.
- The admitted viewers all leave in the storm's last millisecond, and half send a notice. That second has **3.6 to 5.3 times** the mean rate before the storm.
  Such a burst can overflow the receive buffer, which was 4 MB here, so the 99% has no margin. In the first run, that second had 5,200 of the 6,300 unanswered requests.
  The same setting refused **97.9%** in a run at a77b0e5.
- On a busier machine, at 8c0e07a, the last setting refused **55%** and expired **6,740** sources. Its vCPU was fully used before the storm, over half of it by replication, so the JIT compiler
  never caught up. Sharing a vCPU also failed with 20,000 viewers.

For first attempts, the default limit is about two thirds of saturation. At 69aa430, with 2,500 joins a second to one shard whose leader had one vCPU, the first join was refused above
32,500 exchanges/s, and 32,200 to 37,700 were acknowledged while the offered load doubled. With shedding removed from the code, the same ramp saturated at 49,200
(one run each; [method](saturation-detector.md#saturation)).

#### Overload by admitted viewers

**The target of explicit refusals is missed when admitted viewers alone saturate a serving thread.** The thread answers the newest requests, and drops the excess without a reply
(`SATURATED` and `RECEIVE_BUFFER_FULL` in the drop counters). Clients retransmit with backoff, and turn to a fallback shard after 4 s without an answer. A failover causes this briefly: every source
must echo the new leader, which doubles the shard's load for 4.5 s.

Refusing the excess was worse, and did not prevent drops. These are three valid runs of each design, in which the leader of a shard with about 175,000 viewers is killed
during a crowd. 455,000 viewers and three trackers share 20 vCPUs, for 65 s ([method](shedding-members.md#shedding-members)).

| | Refuse members on a backlog (dc1de23) | Serve or drop them (with the changes up to af8b5fc) |
|---|---|---|
| List requests refused | 2.1%, 17%, 19% | 0.056%, 0.004%, 0.007% |
| Live sources expired | 0, 13,027, 17,559 | 0, 0, 0 |
| List p99 in the worst 5 s | 12, 32, 33 s | 2.1, 1.9, 1.9 s |
| The new leader, in one run: exchanges admitted a second; dropped a second; time saturated | About 24,000; up to 56,000; 27 s | 61,000 to 79,000; up to 6,900; 6 s |

A shard that needed 74% of its thread before the failover, with 187,000 viewers, dropped up to 63,000 datagrams a second, refused joins for about 15 s and **expired 409 sources** (one run,
void by 2 ms of generator lag). Trackers that are starved of CPU [expire sources under either design](shedding-members.md#members-alone-without-cpu).

### Recovery

Playback must continue through an outage, and the peer share must be back within 60 s of its end. Each scenario ran once at cb0112d, with the command and
hardware of [Availability](#availability). The peer share is of the bytes received in 10 s; swarms
are thin at this scale, so it is normally 60%. No run had a late piece or a violation.

| Scenario | Result |
|---|---|
| `tracker-outage`: no tracker for 2 minutes | Every replica had recovered 15 s after the restart. The peer share was 58% at 40 s and 61% at 60 s. No live source expired. Offered load peaked at 4.0 times normal over 10 s, and then stayed at 2.4 times during the outage |
| `quorum-loss`: two trackers down for 2 minutes | The peer share fell to 38%, and was back on fallback shards 60 s into the outage. It stayed at 58% or more after the restart. No live source expired |
| `mass-return`: all viewers are cut off from trackers for 60 s | The peer share was 57% at 20 s after their return, and no join was shed |
| `mass-return`: all viewers crash, and return within a second 60 s later | No join was shed. A restarted viewer offers no slot for 47 s, so the peer share was **36% at 60 s** and 61% at 70 s |

The three runs missed the gate's 0.1% of list requests refused, with **6.1%, 0.59% and 0.12%**. All of these refusals were `no_source`, apart from 23% in the first run that were `overloaded`.

### Turnover

`scenarios/turnover.yaml --scale 0.01 --duration 1620` keeps 20,000 viewers with sessions of 5 s. In one run at cb0112d, three
[running trackers](../docs/lab-cluster.md) with 12 shards served about 6.6M viewers in 27.5 minutes (7.5M join requests, with redirects and retries). It had no violation and no election, and met the gate.
The trackers shared four vCPUs of an AMD EPYC VM, and the generator had four others. Each tracker was sampled once a minute, from `/metrics`, `du`, `/proc/PID/fd` and
the live bytes of a concurrent G1 cycle (`-XX:+ExplicitGCInvokesConcurrent -Xlog:gc+liveness=trace`).

| Measure | Result |
|---|---|
| Live heap of each tracker | Rose for 6 minutes, while holdings are retained; then 490 to 562 MiB, within 30 MiB on each. 352 to 363 MiB from 6 minutes after the last viewer |
| Metric series | 103 throughout |
| Leases | 90,700 to 92,000 in all, and 0 on every tracker a minute after the last viewer |
| Disk of each tracker | Rose for 7 minutes; then between 412 and 506 MiB, of which the map is 150. [replication.md](../docs/replication.md) gives the bound |
| File descriptors of each tracker | 226 to 272 from minute 7 on. At most 8 were deleted log segments, of 16 MiB in all; none after the last viewer |
| List requests refused | 0.0015% while scoring. The cold trackers shed 47,600 requests in the first minute |

A departed source's record is removed after 330 s under a stable leader. An election can extend that, but [retention continues across leaders](../docs/architecture.md):
however often the leader changes, the record is removed within about 990 s of time with a leader. Up to 1 s of each term is not counted. Size the heap for up to three times the departed
sources of a stable shard; its tables keep that capacity. `ShardRetentionTest` checks both bounds.

A new leader counts a full 32 s for the leases of live sources that it inherits, so a dead viewer's slot is freed only in a term that lasts that long.

## Tracker performance

Trackers are real processes with authentication, three replicas and `fsync`. Viewers, servers, the network's delay and its 0.1% loss are
[simulated](../docs/lab-cluster.md) from the `steady` workload, whose values are assumptions. Everything ran on loopback on one 32-vCPU AMD EPYC
guest with one virtual disk, on a host with other tenants.
The generator shares the CPUs, and **at 2M viewers the latency targets are missed**; at 1.5M they are met.
[scale.md](#scale-across-machines) covers many machines.

### Steady

6 trackers with default settings and 12 shards, with the [command for large runs](../docs/lab-cluster.md), at 3d847dd. Each column is one valid run.

| Measure | Target | 2,000,000 viewers | 1,500,000 viewers |
|---|---|---|---|
| Generator: threads; cores; lag at p99 | At most 100 ms | 24; 15.4; 93 ms | 22, and 3 to collect; 12.1; 1 ms |
| Warm-up; scored, with snapshots on | | 220 s; 130 s | 175 s; 100 s |
| `viewers_per_tracker_core` | At least 125,000 | 216,861 | 216,797 |
| List p50 / p99 / p99.9, ms | At most 50 at p99, 150 at p99.9 | 22 / **109** / **174** | 18 / 35 / 119 |
| Late pieces | At most 0.01% | 3 of 65.1M | 0 of 37.5M |
| List requests refused | At most 0.1% | 0.005% | 0 |
| Violations; live sources expired | 0 | 0; 0 | 0; 0 |

- At 2M, the p99 was 43 to 57 ms in 18 of the 26 windows of 5 s. The others, of up to 161 ms, came about every 35 s, as do the generator's collections.
  A generator's lag counts as list latency.
- **A busy host does not reach these sizes.** On another guest, two runs at 2M and one at 1.5M were void. Of the two that finished, one refused 3.3% of the list
  requests, and the other 0.6% ([journal](cluster-generator.md#the-runs)).
- `tools/benchmark-trackers SCALE WARM_UP_SECONDS SCORED_SECONDS` also prints the CPU of each kind of tracker thread, and the collector's pauses.
- `batch_interval_ms: 10` lowers the p99 by about 10 ms, and costs about 0.9 cores for 12 shards.
- After a full collection, a viewer takes 990 bytes of heap on the leader and 240 on a follower, above 175 MB a tracker with the full map (one run,
  100,000 viewers).

### Against the baseline

500,000 viewers on 6 trackers and 12 shards, with 90 s of warm-up and 30 s scored. The [baseline](baseline.md) and 3d847dd ran
alternately, three times each, with nothing else on the guest. Cells give the median and the range.

```sh
SOWATCH_JAVA_OPTIONS="-Xms24g -Xmx24g -XX:+AlwaysPreTouch" bin/sowatch lab run scenarios/steady.yaml \
  --mode cluster --scale 0.25 --duration 30 --report steady.json
```

| Measure | Target | Baseline, 9368451 | 3d847dd |
|---|---|---|---|
| `viewers_per_tracker_core` | At least 125,000 | 132,246 (128,459 to 132,374) | 142,186 (**122,513** to 150,393) |
| Acknowledged exchanges a second | | 127,500 | 115,500 |
| List p50, ms | | 14 | 15 (14 to 16) |
| List p99, ms | At most 50 | 29 (28 to 29) | 27 (26 to 28) |
| List p99.9, ms | At most 150 | 265 | 115 (114 to 116) |
| Late pieces; refusals; violations; void runs | | 0 | 0 |
| Generator cores | | 8.1 (7.8 to 8.4) | 6.1 (5.6 to 6.9) |

- The median gain of 8% is within the spread of 3d847dd, whose slowest run missed the target. The generator was slower in that run too.
- The fixed cost of 12 Raft groups is nearly half of the CPU at this size, so larger runs serve more viewers a core.
- Datagram loss sets the p99.9: 0.2% of round trips wait for a retransmission, which for a list request comes after 100 ms, against the
  baseline's 250 ms.

### Peak

**`peak` has not been run at 2M viewers on one machine.** One valid run at af8b5fc met the gate with 915,000 viewers on 20 vCPUs. It had 6 trackers and 6 shards, so a serving thread had 90% of its load at
2M. With the JVM options for [large runs](../docs/lab-cluster.md), a heap of 48 GB and 3 collector threads:

```sh
printf 'extends: peak.yaml\nname: peak\nwarm_up: 130s\ntrackers: {shards: 6}\n' > scenarios/large.yaml
bin/sowatch lab run scenarios/large.yaml --mode cluster --scale 0.45 --duration 330 --threads 12 --report peak.json
```

| Measure | Scored for 330 s, with the kill, the restart and the pause |
|---|---|
| Late pieces; violations; live sources expired | 1 of 75.6M; 0; 0 |
| List requests refused | 0.001%, none of them for overload |
| List p50 / p99 / p99.9 | 17 / **75** / **1,119** ms |
| List p99 in the worst 5 s of the crowd's start; the kill; the rebalancing after the restart; the pause | 477 ms; 1.9 s; 2.7 s; 843 ms |
| Viewers a core; generator lag at p99 | 197,804; 5 ms |

A change of leader doubles a shard's load for 4.5 s, which [saturates a thread](#overload-by-admitted-viewers) that was over half busy. The p99 was below 70 ms again 10 s after the kill.

### One title

`scenarios/one-title.yaml`: 1M viewers join one title at 20,000 a second, on 6 trackers. With the JVM options for [large runs](../docs/lab-cluster.md):

```sh
bin/sowatch lab run scenarios/one-title.yaml --mode cluster --threads 18 --report one-title.json
```

The table gives one valid run at 3d847dd, which met the gate. On a host that stole 4 of the 32 vCPUs, another was void, and refused 3.5% of the list requests.
A run at af8b5fc on 20 vCPUs was void too, and refused 0.026%.

| Measure | Scored for 180 s |
|---|---|
| Late pieces; refused list requests; violations | 0 of 34.7M; 0; 0 |
| List p50 / p99 / p99.9 | 20 / 72 / 124 ms. A join's redirect to its partition adds a round trip |
| Bytes | 9.8% from servers, 3.0% across ISPs |
| Cores; generator lag at p99 | 5.8 in the trackers and 8.2 in the generator; 1 ms |

### One list

The shard's time for a seek, which releases a lease, ranks, grants a lease and writes the records, without cryptography or I/O. JMH, one fork of five
iterations, on a loaded machine; the 99.9% intervals are 0.3 to 3.8 µs wide on either side.

```sh
mvn clean test -pl core -am -DskipTests -Dbenchmark=ListBenchmark
```

| Holders in the swarm | 10 | 1,000 | 100,000 | 1,000,000 |
|---|---|---|---|---|
| All have a free slot, µs | 0.7 | 1.6 | 2.9 | 2.8 |
| One in a hundred has, µs | 1.8 | 1.0 | 1.5 | 1.5 |

A search visits a bounded number of holders; the depth of the trie grows with the logarithm of the swarm.

### Other UDP servers

The others do far less: opentracker returns random peers from memory, without pieces, ranking, slots, encryption or replication, and the echo does
nothing. `tools/udp-reference/run 75000 3` sent them 75,000 requests a second after each of Sowatch's three runs against the baseline.

| Server | Replies per CPU-second |
|---|---|
| Echo in C | 189,000 to 237,000 |
| Debian's opentracker | 103,000 to 117,000 |
| Sowatch, 12 shards, all three replicas | 28,000 to 35,000 at 500,000 viewers; 49,000 in the run with 2M |

### Sizing

The runs with 500,000 to 2,000,000 viewers fit 0.13 cores for each shard plus 3.8 cores for each million viewers. `peak` cost 10% more, and a run on a busy
host up to 36% more. **The table is extrapolated** from that fit, with at least twice the CPU and one tracker down.

| Viewers | Shards | Busy cores | Trackers | Heap of each |
|---|---|---|---|---|
| 100,000 | 3 | 1 | 3 of 2 cores | 2 GB |
| 500,000 | 6 | 3 | 3 of 4 cores | 4 GB |
| 2,000,000 | 12 | 9 | 6 of 8 cores | 6 GB |
| 10,000,000 | 60 | 46 | 30 of 8 cores | 6 GB |

- One thread serves a shard, and saturates near 80,000 exchanges a second. Keep a shard below 170,000 viewers. Unneeded shards cost CPU.
- Admission [follows measured saturation](../docs/architecture.md).
- `-Dsowatch.nettle=true` in `SOWATCH_JAVA_OPTIONS` replaces the JDK's AES-GCM with Nettle's. It saves 3 to 7% of a serving thread, and makes collector pauses half as
  frequent but longer. It needs `libnettle.so.8` of version 3.8 or later (Debian's `libnettle8`), and is an error without it.
- Add `-XX:+AlwaysPreTouch`, as the systemd unit does. Without it, page faults made some pauses last 100 to 500 ms on a VM.
- Set `net.core.rmem_max` to at least 4 MiB, and transparent huge pages to `madvise` or `always`. `bin/sowatch tracker` takes a quarter of the
  machine's memory as its heap, unless `SOWATCH_JAVA_OPTIONS` has `-Xmx`.

## Scale across machines

`peak` with 2M viewers meets the gate on 32 tracker machines, through the power loss of two. **The target of 80% scaling efficiency from 6 to 48
trackers is not shown:** only the [6-tracker point](#scaling) of that curve is known. [performance.md](#tracker-performance) covers one machine.

Each figure is from one run, at commit d98961f unless stated. The machines were VMs on shared AMD EPYC hosts, whose speeds differ by up to a factor of 2.
Their traffic crossed user-space tunnels with an MTU of 60,000, and a 30 ms round trip between generators and trackers. **List latency includes that
round trip.** [Cluster mode](../docs/lab-cluster.md) lists what is real and what is modelled.

### 2M viewers

| | |
|---|---|
| Load | 2.00M to 2.14M viewers from 100 generator machines (4 vCPUs; host 0 had 8), and 565,000 exchanges a second |
| Trackers | 32 machines of 6 vCPUs, 64 shards, default settings |
| Scored | 240 s, after a warm-up of 135 s. The scenario has 720 s, so its pause of a tracker at 270 s was not reached |
| Events | From 60 s: the crowd, departures, and the largest ISP's cost change, which was published at 95 s. Power loss of two trackers, at 90 s and 95 s: the fourth busiest and the busiest, which shared no shard. Each returned 120 s later with an empty disk |
| Gate | Met: 5 of 124M pieces late, 0.007% of list requests refused, 0 violations. Lists were compared with 0.5% of the sources, and holdings were audited 61,000 times |
| Bytes | 4.3% from servers, 22.6% across ISPs |
| List latency | p50 61 ms, p99 129 ms, p99.9 361 ms. In 5 s windows, p99 was 691 and 899 ms at the power losses, and otherwise 97 to 211 ms |
| Failover | One election for each affected shard, and at most 1,007 ms without an acknowledgement. The empty replicas had recovered 8 to 15 s after their restarts |
| Tracker CPU | 23.6 cores in all, or 87,000 viewers a core; 0.5 to 1.0 a tracker. The longest collector pause was 42 ms |
| Generator | 71 cores; lag p99 15 ms on the worst host |
| Limited by the network | No. No tracker dropped a datagram while scoring. Their machines had 1.8 to 2.9 vCPUs busy, of which 0.4 to 0.6 in the tunnel |

A power loss killed the process and dropped its unsynced writes; the machine stayed reachable.

```sh
# Each tracker, with shard_count: 64
SOWATCH_JAVA_OPTIONS="-Xms4g -Xmx4g -XX:+AlwaysPreTouch -XX:+UseG1GC" bin/sowatch tracker --config tracker.yaml

# Each generator. Host 0 needed 80 s before the start time, to touch its heap and publish the map.
printf 'extends: peak.yaml\nname: peak\nwarm_up: 135s\ntrackers: {round_trip: 0ms}\n' > scenarios/shaped-peak.yaml
SOWATCH_JAVA_OPTIONS="-Xms6g -Xmx6g -XX:+AlwaysPreTouch" bin/sowatch lab host scenarios/shaped-peak.yaml --duration 240 --threads 2 \
  --host-index "$INDEX" --host-count 100 --host-addresses 'generator{index}:7500' --start-time "$START" \
  --trackers "$TRACKER_URLS" --key-file cluster.keys --trust-file tls.pem --result "host-$INDEX.result"

bin/sowatch lab merge host-*.result --report peak.json
```

Give a generator of 4 vCPUs about 20,000 viewers. With 34,000, 2 of 34 fell behind, as did 2 of 6 generators of 2 vCPUs with 17,000.

### Scaling

`steady` on trackers of 2 vCPUs with 2 shards each, scored for 60 s after a warm-up of 180 s. A load is sustained if the run is valid, meets the
gate, and has a list p99 of at most 250 ms.

| Trackers | Viewers | Sustained | List p99 | Refused | Late | Tracker cores | Busy vCPUs a machine, median (of which tunnel) | Datagrams dropped |
|---|---|---|---|---|---|---|---|---|
| 6 | 144,000 | Yes | 87 ms | 0 | 0 | 2.5 | 1.2 (0.3) | 0 |
| 6 (0bc2a3c) | 180,000 | No | 2.0 s | 1.0% | 0 | 2.5 | 1.2 (0.3) | 12,000, on one tracker |
| 48 | 1,152,000 | No, and void | 60 s | 17% | 0.005% | 22.4 | 1.5 (0.4), and 0.3 stolen | 2.3M |

12 and 24 trackers were not run, nor 48 at a lower load. So 48 such trackers do not reach 100% efficiency, and whether they reach 80% (922,000
viewers) is unknown. In both failures the limit was the machine's CPU, most of which went to carrying packets: the tracker process had a third of the
busy time. The slowest machine decides, because the controller does not move load away from a slow tracker.

### Limits

- **Saturated trackers did not recover.** The 48 trackers saturated as the last viewers joined. For the remaining 140 s, retries kept the load at about 1.7
  times the nominal one. No leader changed and no promise was broken, but 2.7% of the pieces needed direct admission. Admission has since changed to
  pace joins ([journal](admission.md)), and this run has not been repeated.
- **Every server reports to every shard**, each 4 s. By calculation, that was 8% of the exchanges at 2M viewers, and grows with servers times shards.

### 10M viewers

This is an extrapolation from the 2M run, with five times the servers. 160 trackers of that size would receive 3.7M exchanges a second, a third of them
from servers, and need about 155 cores in the tracker processes, or 530 vCPUs with these machines' cost of packets. Fewer, larger trackers are cheaper:
with 60 shards, servers send 8% of 2.7M exchanges. [Sizing](#sizing) has that layout, which has not run on separate machines.

## Delivery cost of the other scenarios

In `sim` at 2M; `steady` cost 26.2% and `peak` 26.7%. Each is the worst value over seeds 101 to 103. Every run met that release's gate, which had no stability limits, with 0 violations. The runs were scored for less than the workload's 12 minutes; they cover every event of their scenario except the later departures.
In `overload`, late pieces are those of the viewers who were already playing, and the refusals are of the excess joins.

| Scenario | Scored | Late | Late in the worst 10 s | Refused | Direct | From servers | Cross-ISP | Delivery cost |
|---|---|---|---|---|---|---|---|---|
| `flash-crowd` | 240 s | 0.000002% | 0.00002% | 0 | 0.0000063% | 4.20% | 22.3% | 26.5% |
| `cost-change` | 150 s | 0.000001% | 0.00002% | 0.000008% | 0.000008% | 3.99% | 23.7% | 27.7% |
| `mass-departure` | 300 s | 0.000003% | 0.00002% | 0 | 0.0000063% | 4.18% | 23.8% | 27.9% |
| `tracker-failure` | 290 s | 0.000002% | 0.00002% | 0.0008% | 0.0021% | 4.00% | 23.6% | 27.5% |
| `lean-servers` | 310 s | 0.000005% | 0.00004% | 0.00098% | 0.0072% | 4.44% | 22.8% | 27.3% |
| `server-outage` | 200 s | 0.00001% | 0.0002% | 0 | 0.000007% | 3.95% | 23.9% | 27.8% |
| `long-tail` | 60 s | 0 | 0 | 0 | 0.00001% | 1.06% | 31.8% | 32.9% |
| `overload` | 200 s | 0.000003% | 0.00002% | 89% | 2.5% | 7.03% | 26.5% | 33.5% |

| Measure, on the worst of those seeds | Target | Result |
|---|---|---|
| `steady`: server share over `server_share_bound`, which viewers that share a slot can go below | 1.25 | 0.94 |
| `long-tail`: server bytes saved by serving cached titles | A third | 70% |
| `flash-crowd`: the new title's bytes from servers in its first 3 minutes | 20% | 8.1% |
| `flash-crowd`: the busiest shard's exchanges over the mean, in any 10 s | 1.5 | 1.28 |
| `flash-crowd`: time until the title is split | 5 s | Under 2 s |
| `cost-change`: the ISP's viewers on the new map after 30 s, of those not playing from a cache or a deep buffer | 99% | 99.6% (94% after 20 s) |
| `cost-change`: the ISP's list rate over that of a run started on the new map, in the worst 10 s | 1.1 | 1.04 |
| `cost-change`: rise in the ISP's server share within 70 s | 2 points | 0.4 points |
| `cost-change`: the ISP's cost per byte after 60 s, against a run started on the new map | 5% | 0.7% |
| `mass-departure`: attempts on departed peers | 0.5% | 0.39% |
| `mass-departure`: server share over `server_share_bound` | 1.5 | 0.95 |

In `ShardRankingTest`, half of 1,000 peers report 80% load, and get 59 of 1,500 assignments. The target is at most half as many as the idle ones.

## The server price

A lower [price](../docs/architecture.md#ranking) replaces cross-ISP peers by servers in the viewer's ISP. From 0.9 up the sum changes by only 0.2 points, so the default of 2
minimizes server bytes. The plot is of `scenarios/title-sample.yaml` with `trackers.server_price` set, on seed 1, before release 0.1. That scenario leaves out the hottest titles, so its
shares are higher than those of `steady`.

![Byte shares against the server price](server-price.svg)

| Price | 0 | 0.5 | 0.9 | 1.2 | 2 |
|---|---|---|---|---|---|
| From servers | 73.5% | 17.1% | 10.5% | 5.5% | 4.8% |
| Cross-ISP | 18.3% | 18.3% | 22.4% | 27.6% | 28.3% |
