# Fetching early, and out of order

## Problem
On `steady`, with windows, 38.2 of every 39.1 costly fetches have no holder in the viewer's ISP, so no ranking helps. A viewer can only fetch a piece while a holder has it. A seek or a departure,
about once in 800 s, wastes what was fetched early. Wasted bytes from the viewer's own ISP cost nothing, but the target allows 5% of them.

## What each kind should gain
For a piece fetched *L* seconds early, the viewer plays it with probability *s* = exp(-*L*/800).

| Kind | Gain for each wasted byte |
|---|---|
| From the only near holder, which may leave (about once in 1,500 s) | About 0.5, at any *L* |
| From a near holder that is evicting it before the viewer gets there | *s*/(1-*s*): 3.5 at 200 s |
| **A relay**: an uploader fetches its own later pieces just before a viewer of its ISP that uploads nothing, which then gets them from it | The same. The bytes enter the ISP once either way |
| The same in order, by a deep buffer from the costly source | A quarter of that, since the buffer is costly waste. Not built |
| From a distant peer, to avoid a server | Negative. Not built |

## Numbers
`sim`, seed 1, on the swarm sizes of every 40th title of `steady` (33,500 viewers), 10 minutes scored. The sticky baseline costs 39.92% there with its 60 s buffer.

| Change, each by itself | Cost | Extra bytes | Map cost per byte |
|---|---|---|---|
| Windows, and a lead of 2 s from costly sources | 38.40% | 0.22% | 18.97 |
| A lead of 120 s from the only near holder | 37.89% | 1.05% | 18.88 |
| ... of 400 s | 37.71% | 1.71% | 18.95 |
| Later pieces of a near holder, up to 400 s ahead | 38.14% | 0.66% | 18.96 |
| Relays, up to 800 s ahead | 38.01% | 0.54% | 18.94 |
| **All three, with a lead of 300 s** | 37.13% | 2.16% | 18.87 |
| ... a holder's pieces up to 200 s; 800 s | 37.18%; 37.16% | 1.97%; 2.43% | |
| ... relays up to 400 s | 37.15% | 2.03% | |
| ... a lead of 800 s, filled at three times the bitrate | 37.04% | 2.80% | 18.94 |

| Elsewhere, all three | Without | With | Extra bytes |
|---|---|---|---|
| `homes-sample`, 180 s scored | 25.90% | 25.74% | 0.37% to 1.26% |
| `viewer-ranked-sticky` on the sample above, its lead from 60 s to 300 s | 39.92% | 39.37% | 1.02% to 2.83% |

A relay needs the tracker. The baseline has the lead and the out-of-order fetching ([sticky-baseline.md](sticky-baseline.md)). The shard searches up to three more times at a costly viewer's refresh; I did not time that apart.

The gain ends before the 5% do. A viewer cannot get ahead of its holder, and only 5.1% of fetches have a near holder within 200 pieces ahead; for 33% nobody in the ISP has any piece that near.
Fetching what the viewer will play cannot create a holder there. That takes copies.

## Wrong guesses
- **That relays would gain 1.5 points.** The estimate was for a steady state. A relay gains only when its viewer reaches those pieces, minutes later, and by then one of the two has often left.
- **The first relays lost 0.3 points.** A peer offers no slot in its first exchange, so it was recorded as a viewer that uploads nothing, and then relayed for itself: a costly buffer of 40 s for nobody.
- **That the lead for a holder's later pieces should follow their start.** For a holder that evicts nothing, it then shrank as the viewer approached, and only four pieces were fetched. It now stays at its first value.
