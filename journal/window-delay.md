# Keeping windows under delay

## Problem
A viewer asked for whole slots once its round trip to the tracker exceeded 200 ms, or two datings of a source's clock differed by 160 ms. The margin could jump to 1 s and fell by 4 ms a piece,
so one late reply lasted up to 15 minutes. A whole slot carries one viewer where windows carry two or more. The loss showed when `sim` was given a slow commit.

## Cause
The viewer dated a source's clock by the reply's arrival, so every delay between the shard's decision and the arrival was an error in that clock. A commit's delay is all of that kind.

## Options
| Option | Verdict |
|---|---|
| Widen the guard by the round trip | Not built. At 280 ms it is a quarter of a server's window and a sixth of a peer's piece |
| Date by the time of sending | Not built. A lost or delayed request then makes the viewer start early, which the source refuses |
| **Date by the stamp** | Chosen. Each acknowledgement already has the leader's time of the decision. The exchange that reached the leader fastest relates that clock to the viewer's |

The dating is taken 60 ms after the earliest possible decision, or at the arrival if that is sooner, so nothing changes for a prompt tracker. Three smaller changes go with it:

- The clock margin is the median of the last three errors, and expires after 60 s. Real drift repeats with every list, and still leads to whole slots.
- The shard follows a fall of a source's clock offset by 10 ms an exchange, up to 400 ms. A delayed offer made all tickets of the next seconds look late.
- Whole slots now need a long round trip to both the tracker and the sources. **Wrong guess:** that the rule for round trips could simply go. It had also protected viewers on long paths, where slow start takes most of a window; `SlowPathTest` showed that.

## Numbers
`sim`, `homes-sample` with 20,000 viewers and 400 titles, seed 1, without relays, one run each. The runs before are of 120 s, and those after of 60 s; the first row shows what that changes.

| | Before: cost (servers) | After |
|---|---|---|
| No delay | 25.6 (4.1) | 25.7 (4.2), measured without this change |
| `commit_delay: 250ms` | 32.0 (7.4) | 25.9 (4.4) |
| 30% of datagrams delayed by up to 300 ms | 28.8 (5.6) | 26.2 (4.4) |

With relays and hints, on seed 2: 25.5 without delay, 25.6 with the slow commit and 26.0 with the delayed datagrams.

From a delay of 400 ms, the fetcher's own estimate takes the path for a long one, and the viewer still asks for whole slots.

The parts were not measured one by one. The commit's row cannot depend on the two filters, since that delay is constant.
