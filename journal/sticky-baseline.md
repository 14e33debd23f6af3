# A fair baseline, and a true bound

## Problem
The published cost ratio of 0.5 was against `viewer-ranked`, which discards its best peer at every refresh and never buffers. `delivery_cost_bound` assumed one slot for
each viewer all the time, and the product went below it.

## Tuning `viewer-ranked-sticky`
The first sample has the swarm sizes of every 40th title of `steady` (1,000 titles, 33,500 viewers; 180 s scored, seed 1). There `sowatch` costs 39.41% and `viewer-ranked` 59.11%.
The starting point costs 41.97%. It keeps 8 peers, asks for a list with every piece while it has no holder in its ISP, and buffers 60 s whenever it has one. Each row changes one thing.

| Parameter | Value | Cost | Change, points |
|---|---|---|---|
| A list with every piece | Never: every 20 s, or when no peer serves | 45.44% | +3.47 |
| | With fewer than 2 local holders | 41.31% | -0.66 |
| Deep buffer | Never | 43.43% | +1.46 |
| | Always, from any peer | 44.48% | +2.51 |
| | Only for 200 s after a local refusal | 42.11% | +0.14 |
| | Only with at most 2 local peers | 41.92% | -0.05; extra bytes fall from 2.7% to 1.1% |
| Retry busy local holders | For 700 ms | 41.20% | -0.77 |
| Use a distant peer | Only 1 s before the piece's turn | 41.87% | -0.10 |
| Peers kept | 3; 20 | 42.28%; 41.99% | +0.31; +0.02 |
| Peers known | 12, not all | 41.99% | +0.02 |
| Prefer the holder closest ahead | No | 42.68% | +0.71 |
| Keep local peers that hold only later pieces | No | 42.29% | +0.32 |

With every gain together, a list below 2 local holders cost 40.54%, and a list with every piece 40.37%. Tripling the lead's weight changed under 0.1. The last choices were made on `title-sample`, 180 s scored:

| Variant | Cost | Extra bytes | Lists a piece |
|---|---|---|---|
| `viewer-ranked` | 56.63% | 0.6% | 0.21 |
| Lists every 20 s | 40.47% | 0.9% | 0.23 |
| **A list with every piece below 3 local holders** | **34.81%** | 0.8% | 0.69 |
| A list with every piece | 34.80% | 0.8% | 1.09 |
| ... and 16 peers kept | 34.75% | 0.8% | 1.09 |
| ... and a buffer from any number of local peers | 34.72% | 2.8% | 1.37 |
| ... and no buffer | 35.48% | 0.4% | 1.03 |
| `sowatch` | 33.04% | 1.0% | 0.18 |

**The ratio is 0.95.** The expectation was 0.67, from a patch that kept 3 peers and changed nothing else; that variant costs 43.5% here. Most of the rest is the list rate. Fifty random members every 4 s
soon include every local holder of a small swarm, and a large swarm has so many that any list has one. It would have been easy to call that rate unfair, but the product also re-ranks a costly viewer at every heartbeat.
What the tracker's ranking buys on `steady` is 1.8 points, with a quarter of the lists, one entry in each against 50, and no refused attempt against 26%.

Not given to the baseline: NAT traversal and eviction by popularity, which the product lacks too; and knowledge of a peer's free slots before the attempt that starts the 4 s deadline.
Its kept peers' holdings cost no message.

## The bound
| Option | Verdict |
|---|---|
| A matching at each instant, with unlimited slots | No bound: a buffer or a copy outlives the holder |
| A flow over time with cache sizes and departures | Tighter, but far too large at 2M viewers |
| **Distinct (ISP, piece) pairs that must enter, or demand beyond the ISP's uplinks** | Holds for any policy, and takes one pass over the sessions |

On `title-sample` with 180 s scored it is 26.6% for the product's run, so from those caches no policy can reach half of the sticky baseline's cost. It is 27.8% for the baseline's run, because it starts from
each run's own caches and buffers. It lets a piece stay in an ISP forever, so it loosens as runs get longer.
