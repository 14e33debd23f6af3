# Savings reports, sharing modes and diagnosis

## Problem
An operator could not show what peers save. The trackers' byte counters had no ISP, title or cohort, mixed origins with servers, and missed bytes: a viewer zeroed its counts when it built an exchange, whether or not that arrived, and a new leader ignored leases on sources that it had not heard yet.

## Options
The options that lost were rejected by reasoning, and not built.

| Question | Option | Result |
|---|---|---|
| Where bytes come from | The leases' counts | They lose the bytes above. Kept for the cross-ISP share, which needs the source's ISP |
| | A self-contained report, repeated until acknowledged | Chosen. 38 bytes, and 2 for each group header |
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
- A report whose acknowledgement was lost is counted again by another shard or a new leader. I had guessed that too rare for a test to meet: at 30% loss, one viewer's fallback repeated 1 piece in 90.
- A title's bytes from before it got a row are in `(other)`.

A title that stays open while paused lowers the rebuffering share.
