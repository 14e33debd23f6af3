# Protocol viewers

**One machine now drives `steady` with 2M viewers, but not `peak`, and the cost target was missed.** It was 6 cores and 5 GB for 1.9M. With [computed playback](#computed-playback),
2M viewers take 12 cores, and 24 GB of heap after a young collection. The sections before that one describe earlier designs, most of them before hints.

## Problem
The generator needs [15 cores for 2M full viewers](cluster-generator.md), which leaves no room for a crowd or a failover on 32. Cheaper viewers count
only if the trackers' CPU, the mix of exchanges and the worst 5 s send rate stay within 10%. The tracker protocol is about to change, so a second copy
of the viewer's logic would drift.

## Where a full viewer's cost goes
`steady` with 40,000 viewers in full-size swarms, one generator thread with G1, one real tracker, and async-profiler for 25 s. The machine had a load
average of 50 to 100, and every such run was void by lag. With `ctimer`, samples aliased with the 1 ms loop and gave the socket 1%; `cpu` events did not.

| Part | Share of the thread |
|---|---|
| Sealing, system calls, opening, and waking each millisecond | 31% |
| Prefetching: the cache misses of all other rows | 19% |
| The fetcher's polls and completions | 18% |
| Building exchanges, applying replies, and their checks | 14% |
| Requests and progress at sources | 5% |
| Timers, scoring and the rest | 13% |

About 7 KB are live for each viewer, in 140 objects. A viewer wakes 5.3 times for each exchange. **I expected transfers between hosts to be the
main cost; with their prefetching and scoring they are a sixth.** The first row bounds any design that sends real datagrams.

## Options
CPU is that of the same profile, one run each, with 98% of protocol viewers. The host's speed varied by 10%, so the second figure divides by the
samples of the datagram path, which no option changes. Repairs are their share of all exchanges in `sim`, with 10,000 viewers of `steady`; they were the
only purpose that ever differed.

| Option | Thread CPU; normalized | Repairs | Verdict |
|---|---|---|---|
| Full viewers | 100%; 100% | 0.69% | |
| `ViewerAgent` with computed transfers and no scoring (9caafc8b) | 88%; 90% | 0.63% | |
| The same, and departures fail running transfers | Not measured | 0.70% | |
| **The same, and alarms fire early** (`RunAhead`) | 79%; 89% | **0.70%** | Chosen, and later replaced by emulation |
| `ViewerAgent` with instant transfers (d49e43f3, removed in 91cf216c) | 76%; 80% | 0.45% | Misses the 10% |
| `TrackerClient` with a delegate of the lab's own | About 55% (estimate) | | Not built: it copies `ListRequester`, `LeaseTable` and path logic, which hints and relays change |
| Flat arrays | About 35% (estimate) | | Not built: it copies all link logic too |

**Computed transfers.** `SourceRates` has the rate of each source that would serve every valid ticket. A transfer from any other source, and a direct
request, uses the full model, so failures are modelled once. A source withdraws its rate 4 s before its session ends, and for a lease's length after
a fault. Each process has one table, and sources send changes to the others.

**Instant transfers** end in the poll that starts them, and halved the allocation. They lost the repairs that follow no failure: about 500 against
1,220. Reporting the true end time to the agent changed nothing, nor did timing each source's first 6 transfers (0.46%), or those over 1.5 s (0.49%).
I first blamed holdings that are reported early, but full viewers with instant sources kept about their rate. The cause is unknown.

**Firing alarms early** keeps every time that the logic sees, and cuts wake-ups by 37% (282,000 to 177,000 in `sim`). Its gain in CPU is within the
noise here. The heap was about the size of the 300 MB cache, which hides the misses that it avoids. Running ahead while idle too would delay most answers
to unsolicited messages, such as hints, so I did not.

**Kinds by viewer, not by title.** A split by title makes a crowd all of one kind, gives the first title 9% of the viewers, and fails for devices that cache
several titles. In mixed swarms, full viewers miss the contention of computed transfers, so a peer's uplink is divided by 1 + 0.25 (slots - 1). The
median fetch then takes 0.98 to 1.02 s against 0.85; with 0.5 it took 1.14 s. The p90 is equal.

## Calibration
`sim`, one seed, final code. Each cell has full viewers only, then the protocol viewers of a mixed run. The fault run has a crowd, a cost change,
departures, a killed tracker and 20 s without trackers. `ProtocolViewerTest` repeats such a comparison. Its faults cause most of its repairs, so it would not notice the error of instant transfers.

| Workload, viewers, share | Exchanges a second | Refreshes | Repairs | All datagrams, worst 5 s | Full viewers' server share |
|---|---|---|---|---|---|
| `steady`, 10,000, 1 | 0.220, 0.221 | 19.0, 19.0% | 0.69, 0.70% | 0.237, 0.238 | |
| `homes`, 10,000, 0.9 | 0.255, 0.257 | 14.7, 14.7% | 0.57, 0.57% | 0.279, 0.282 | 4.0, 3.6% |
| Faults, 8,500, 0.8 | 0.229, 0.230 | 25.9, 26.0% | 7.0, 7.1% | 0.327, 0.329 | 14.3, 13.8% |
| All of `zone-faults`, 10,000, 0.8, at 9caafc8b | 0.225, 0.225 | 20.9, 21.0% | 3.5, 3.3% | 0.313, 0.318 | 9.5, 9.0% |

In `homes`, peers sent 13% more punches, which no tracker sees. I suspect timers of viewers that had run ahead.

That test's scenario also ran on three real trackers with 1,900 viewers, once at a share of 0 and once at 0.8, side by side on 3 cores. Datagrams were 0.249 and
0.247 a viewer and second, and 0.317 and 0.333 in the worst 5 s. Refreshes and repairs agreed within 3%, but joins were 2.6 and 2.3% of the exchanges. The trackers, mostly
idle, took 0.55 and 0.46 cores. Neither run had a violation.

100 fault schedules with a share of 0.7 had no violation. With home routers, 3 of 70 reported `live_source`, with full viewers too: the lab replayed
exchanges over HTTPS as datagrams. It no longer does.

### On 32 idle cores
`tools/benchmark-trackers 0.25 110 60` at 9caafc8b, before `RunAhead`: 499,088 viewers, real trackers, three alternating runs, no violation.

| Share | Trackers' cores | Generator's cores | Exchanges a second | Refreshes | Repairs | Server share |
|---|---|---|---|---|---|---|
| 0 | 4.97, 5.94, 5.58 | 9.5, 11.1, 9.9 | 0.221 to 0.222 | 18.9 to 19.0% | 0.55 to 0.58% | 12.8 to 13.5% |
| 0.8 | 6.43, 5.37, 6.34 | 10.7, 9.5, 11.3 | 0.223 to 0.224 | 18.7 to 18.8% | 0.58 to 0.62% | 11.8 to 12.2% |

The mix is within 10%. **The trackers' CPU is not shown to be:** its median is 14% higher, and each arm varies by 20%. The generator was no cheaper.
It took 20 cores for a million viewers, against 8 with the [options for large runs](../CONTRIBUTING.md#large-lab-runs), so I suspect ZGC and its 20 threads. The server share
is a point too low, for an unknown reason. `zone-faults` itself has not been compared on real trackers.

## Emulated transfers
With hints, a viewer has 2.5 pieces for each exchange, and the fetcher and its timers took half of the thread. `TransferEmulator` stops the fetcher
while proven leases cover a full buffer, and adds the pieces at the next poll. It covered 77% of the pieces of `steady` in a run of 4 minutes; most
others fill a new buffer. The generator thread of 40,000 viewers fell from 0.294 to 0.243 cores (one run each, on a busy machine).

**Repairs depend on the buffer's length.** With pieces added at least the default lead ahead, repairs were 11 to 29% too few. With the lease's own lead, less half a
frame for a window, they are 6 to 8% too few in `sim`. That may also be why instant transfers lost repairs.

`tools/benchmark-trackers 1 240 60 --protocol-viewer-share 0.95`, 32 vCPUs, one run each. **All are void**, and none had a violation in its report.

| Code; heap; collector threads | Generator's cores; lag at p99 | Trackers' cores | Refused |
|---|---|---|---|
| 7277f414, without emulation, warm-up of 200 s; 44 GB; 4 | Stopped, 30 s behind; no report | | |
| ac851e17; 44 GB; 4 | 18.9; 29 s, with full collections | 8.9 | 2.75% |
| dafa9941; 62 GB; 8 | 16.9; 475 ms | 8.3 | 0.27% |

In the last run, a collection ran about every 15 s, and the generator's threads took 12.5 cores. With the collector's 8 and the trackers', I suspect that
the machine is saturated during each. Repairs were 6.6% of the full viewers' exchanges and 5.3% of the others', against 1.2% in small runs; the cause is unknown.

## Computed playback
A profile of the emulator (9fb4fcece; `steady`, 60,000 viewers, 95% protocol viewers, one thread, one real tracker) had no dominant part:

| Part | Share of the thread |
|---|---|
| Sealing, system calls, opening, and waking each millisecond | 39% |
| The fetcher, the emulator, downloads and messages to sources | 20% |
| Prefetching and timers, mostly for those | 15% |
| Servers, which are three times as frequent as at 2M | 9% |
| Lists, leases and paths; links; recorders | 8%; 5%; 4% |

| Option | Cores for 2M | Second copy of | Verdict |
|---|---|---|---|
| Emulated transfers | 16.9, void | | Removed in 64e606c1f |
| **No fetcher, downloads or peer packets** (64e606c1f) | **12.0**; I estimated 11 | The job queue and the choice of a source, 400 lines | Chosen |
| Also lists and leases in flat records | 9 (estimate) | Those, and 1,000 lines | Not built |
| Also links and recorders in flat arrays | 7 (estimate) | Those, and 4,000 lines | Not built |

The flat designs save about a tenth of the thread each, and most of the collector's work. They would copy the code that decides the send rate in a fault, which is what the
calibration must match, so I took the shortest road to a valid run first. That was enough for `steady` and not for `peak`.

- `ComputedFetcher` fixes a transfer's end and result at its start. Each poll replays the transfers since the previous one, against the real `LeaseTable`. It asks for a poll only if a
  source may fail, a range or lease ends, or the link polls and so follows piece completions.
- `SourceConditions` has each source's rate and next fault. A session's end, a slow period and a scheduled departure are published in advance. After any other event,
  every protocol viewer is polled within 2.2 s. That replaced a scan of all viewers in each second of an event.
- A handshake's result follows from the two routers. `PeerConnector` still runs, so its timeouts, reminders and reports are real.
- The generator caches each host's datagram key and pass. Their two HMACs were 3.4% of its threads at 2M. The runs below predate this, and its gain was not measured there.

### Calibration of computed playback
`zone-faults` at a scale of 0.25 on six real trackers, 64e606c1f, seed 1. The two runs shared 32 vCPUs, 35 s apart. Neither had a violation. **The reference is void**, with a lag of 129 ms at p99, and was not repeated.

| | Full viewers | 80% protocol viewers |
|---|---|---|
| Trackers' cores | 3.62 | 3.52 |
| Datagrams a viewer and second; in the worst 5 s | 0.1235; 0.283 | 0.1234; 0.279 |
| Worst 5 s send rate of resident viewers | 0.257 | 0.253 |
| Joins, audits, refreshes, repairs, heartbeats (%) | 1.31, 0.45, 40.3, 4.84, 53.1 | 1.32, 0.44, 41.1, 5.05, 52.1 |
| Full viewers' server share; expired live sources | 14.0%; 149,435 | 13.8%; 148,254 |
| Paced replies | 0 | 37,859, in two short periods |
| Generator's cores; lag at p99 | 6.2; 129 ms | 3.9; 4 ms. The gate was met |

In `sim`, one seed each, with no parameter tuned. Each cell has full viewers only, then the protocol viewers of a mixed run.

| Workload, viewers, share | Exchanges a second | Refreshes | Repairs | Server share |
|---|---|---|---|---|
| `shard-sample`, 10,000, 0.95 | 0.0945, 0.0943 | 45.4, 46.0% | 1.13, 1.03% | 21.1, 20.4% |
| `zone-faults` with 1,000 titles, 10,000, 0.9 | 0.113, 0.113 | 41.9, 42.5% | 4.67, 4.86% | 16.8, 16.9% |
| `homes-sample`, 15,000, 0.9 | 0.143, 0.142 | 29.0, 29.7% | **1.17, 0.90%** | 11.3, 10.6% |
| `homes` with 1,000 titles, 10,000, 0.9 | 0.143, 0.141 | 29.1, 30.1% | **1.31, 0.89%** | 12.5, 12.8% |
| That `zone-faults` with too few servers, 6,000, 0.9 | 0.142, 0.128 | 30.6, 33.6% | **25.0, 20.3%** | 21.0, 22.3% |

Reports of unreachable peers and failed paths agree within 5%. Protocol viewers report no refused transfer and miss no window, which I suspect explains the repairs in `homes`.
With too few servers, their direct transfers still succeed, so the worst 5 s was 15% too low. In a real run of 60,000 viewers that my heap histogram stalled, their repairs were 2.1% against the full viewers' 1.5%.
100 schedules of `fault-base` with a share of 0.7 (seeds from 910001) had no failure.

### Runs with 2M viewers
64e606c1f, six real trackers, 12 shards, 32 vCPUs of an EPYC, 95% protocol viewers, a warm-up of 240 s. These are all runs, and neither had a violation.

| | `steady`, seed 1, 60 s | `peak`, seed 101, the first 340 s |
|---|---|---|
| Result | **Valid; the gate was met** | **Void**, and the gate was missed |
| Generator's cores; lag at p99; longest, with the warm-up | 12.0; 27 ms; 2.9 s | 14.7; 1.7 s; 2.0 s |
| Trackers' cores | 7.75, or 257,900 viewers a core | 9.0 |
| List p50; p99 | 27 ms; **5.5 s** | 33 ms; 20 s |
| Refused; late | 0.02%; 0 | 1.04%; 0.0001% |
| Repairs of full and protocol viewers | 4.5, 4.2% | 7.7, 7.0% |

`homes-peak`, and `peak` on other seeds, were not run. In `peak`, the first 30 s were profiled, the server share rose by 15 points, and 17,333 live sources expired. Trackers paced from the crowd's start
to the end, although the busiest used under 3 cores. The tracker that restarted empty at 210 s got under 3,000 exchanges a second until the end, while two others got up to 84,000.
Before any event, load moved between trackers and the list p99 of 5 s reached 10.6 s without a pace. I suspect such moves in `steady` too, where repairs are four times the simulator's.

## What is left
At 2M, an exchange takes 42 µs on the generator's threads, 9.7 cores in all. The collector takes 1.2 and the checker 0.4.

| Part of those threads | Share |
|---|---|
| System calls, and waking each millisecond | 32% |
| Sealing and opening | 17% |
| Prefetching | 14% |
| Links, lists and leases; recorders | 12%; 6% |
| `ComputedFetcher` | 11% |
| The transfers of 100,000 full viewers | 8% |

The crowd and the failover of `peak` raise the load from 225,000 to 364,000 exchanges a second, or 15 cores of those threads. The trackers take 10, and a collection 8 more for 4 s in every 19.
I take that saturation for the cause of the lag, but had no lag by second to show it; reports now have `generator.lagging_seconds`. The generator allocates 1.6 GB a second, about half of it in the JDK's AES-GCM,
and a protocol viewer still has about 7 KB of live objects. Flat viewers, and a cipher that allocates nothing, are the next steps.

## The simulator's heap
Live bytes for each viewer of `homes`, from one histogram each at 40,000 viewers, without the map: 16.3 KB with compressed references, 19.7 KB without,
and 17.4 KB with an alignment of 16, which keeps them compressed up to 64 GB. The simulator now uses that, and a young generation of an eighth. 2M viewers then
need about 35 GB of the 41 GB in the old generation of `-Xmx44g`. That is an extrapolation from the first minute of scoring; the effect on speed was not measured.
