# Savings reports, sharing modes and diagnosis

## Problem
An operator could not show what peers save. The trackers' byte counters had no ISP, title or cohort, mixed origins with servers, and missed bytes: a viewer zeroed its counts when it built an exchange, whether or not that arrived, and a new leader ignored leases on sources that it had not heard yet.

## Options
The options that lost were rejected by reasoning, and not built.

| Question | Option | Result |
|---|---|---|
| Where bytes come from | The leases' counts | They lose the bytes above. Kept for the cross-ISP share, which needs the source's ISP |
| | A self-contained report, repeated until acknowledged | Chosen. 39 bytes, and 2 for each group header |
| Counting a repeated report once | A report number in each member's row | Widens the rows |
| | The sequence of its first exchange, against the last accepted one | Chosen: no new state |
| Increases | PromQL's `increase` | Extrapolates, and omits the first value of each series, which is all of a short test |
| | Counters that never reset, since a label has their start | Chosen. `SavingsReportTest` sums them across a killed tracker |
| Who queries Prometheus | The command | The status page may contact only its tracker, so the logic would exist twice |
| | The tracker | Chosen |
| The busiest titles | A sketch | An array by title id takes 5 MB, and one access. Every 30 s, up to 5 titles take the rows of ones with under half their bytes |
| Peers off in a client | A new capability | Not needed: trackers already give `SERVERS_ONLY` no peer |
| The upload quota | For each day or month | Needs stored state and a calendar. An application can set a new quota instead |

## What a report misses or repeats
- A killed tracker's counts since the last scrape. The report names that gap.
- The last interval of a viewer that vanishes.
- A report whose acknowledgement was lost is counted again if its first tracker [cannot be asked](report-deduplication.md). The report states a bound. I had guessed that too rare for a test to meet: at 30% loss, one viewer's fallback repeated 1 piece in 90.
- A title's bytes from before it got a row are in `(other)`.

A title that stays open while paused lowers the rebuffering share.

## Through a failover
`tracker-failure.yaml` in `cluster` mode at scale 0.002: 4,000 modelled viewers, three real trackers, a real Prometheus, and `report savings` for the same wall-clock period as the lab's series.
The busiest tracker is killed at 60 s and returns empty at 180 s; another is paused at 240 s for 30 s. Each interval had one run, and both met the gate. The periods were chosen beforehand.

| Scrapes | Scored seconds | The lab's GB | Reported: all; peers'; servers' | Stated bound of duplicates |
|---|---|---|---|---|
| 15 s | 30 to 690 | 1,204 | -0.75%; -1.00%; -0.53% | 34.8 GB |
| 15 s | 30 to 330 | 552 | **-1.37%**; -1.85%; -0.95% | 34.4 GB |
| 15 s | 330 to 690, without faults | 653 | -0.22%; -0.28%; -0.18% | 0.36 GB |
| 5 s | 30 to 330 | 556 | -0.26%; -0.22%; -0.30% | 33.3 GB |
| 5 s | 30 to 150, only the kill | 228 | -0.30%; -0.55%; -0.07% | 11.6 GB |

The miss of 1% was the killed tracker's counts since its last scrape, so `prometheus.yaml` now scrapes trackers every 5 s. How much a kill loses depends on its time within the interval.
By calculation it is at most 0.7% of 5 minutes for a tracker with 42% of the viewers. Counts in the shard's log would close that gap, for a record at each heartbeat. The report named both gaps.

The bound of duplicates is 6% of those 5 minutes, while the net error is negative: it also has every planned move of a leader. The cross-ISP share was within 0.4 points of the lab's.
An earlier run was void, since its generator lagged by 27 s.

## CPU
| Measurement | Result |
|---|---|
| Samples with a `Viewing*` frame, by async-profiler, in three real trackers with one shard of 167,000 viewers, at f9c5b9fa8. It has no scrapes, and not the larger datagram's decryption | 174 of 22,310: 0.8% |
| Decrypting, decoding and counting an exchange with and without one report and one delivery; 6,000 groups, 40,000 titles, 8 MB written between batches of 32; five rounds | 271 to 427 ns more |
| A scrape of those counters; choosing the titles, every 30 s | 6 to 7 ms; 3 to 7 ms |

At 400,000 viewers a core, an exchange has 23 µs, so a report takes under 2% of that, and scrapes take 0.2% of a core. No whole cluster was run without reports for comparison.

## Origins in the cross-ISP share
The share first had only leases' bytes, so a service with only a CDN saw almost 0%, and nothing for its control group. Origins' bytes now count as from another ISP, in the report, the status page and the dashboard.
A cache of the CDN inside the viewer's ISP is therefore counted wrongly; the viewer does not know its address.
