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
- A report whose acknowledgement was lost is counted again by another shard or a new leader. The report [states a bound](bugs/repeated-report.md). I had guessed that too rare for a test to meet: at 30% loss, one viewer's fallback repeated 1 piece in 90.
- A title's bytes from before it got a row are in `(other)`.

A title that stays open while paused lowers the rebuffering share.

## Results
Agreement within 1% through a failover is not shown yet. There was one run: `steady` in `cluster` mode at scale 0.002, with 4,002 viewers, three real trackers and a real Prometheus on two busy cores. Scrapes were 5 s apart. The busiest tracker was killed at 70 s, and returned at 130 s. The run is void, since its generator lagged by up to 27 s.

| Scored seconds | Reported bytes against the lab's | |
|---|---|---|
| 10 to 220 | +9% to +11%, by the delay allowed for reports | Both these and the trackers' older counters show a burst in the first 50 s, probably the generator catching up |
| 50 to 230, chosen after seeing that | -1.6%: 334.2 of 339.7 GB | About 4 GB are missing in the 10 s of the kill. A longer period dilutes that, and a longer scrape interval adds to it |

The report named the gap. Closing it needs counts that survive a tracker, such as in the shard's log.

The counters of one report and one delivery took 45 to 50 ns in a warm loop, with 90 ISPs and 40,000 titles, against 7.5 to 9 µs for an exchange in a shard. Decoding and decrypting 40 more bytes, cache misses and scrapes were not measured. `tools/benchmark-shard` replays without an observer, so it would not include the counters.
