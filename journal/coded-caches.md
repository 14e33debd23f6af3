# Erasure-coded caches

## Problem
On `homes`, 14.4 of 18.1 points have no holder online in the viewer's ISP. A quarter of the devices are online, at random, so a piece with one copy on average has none 37% of the time.
If devices keep *k* times as many fragments, any *k* of which rebuild a piece, the same bytes vary less.

## Experiment
A throwaway patch gave the [coarse model of earlier sessions](earlier-sessions.md) fragments: a device keeps one of each piece, values it by the chance that fewer than *k* others are online, and a viewer pays for those that it lacks.
20,000 viewers, 400 titles, 20 sessions, seed 11. The model has no slots, routers or followers, so its level is above the simulator's.

| *k* | Bytes missing in the ISP | With 15% of the holders unusable | Pieces that need both near and paid fragments | Ranges on a device in a small ISP |
|---|---|---|---|---|
| 1 | 21.2% | 22.4% | 0 | 7.0 |
| 2 | 19.3% | 20.4% | 5.9% | 8.9 |
| 4 | 18.4% | 19.4% | 9.8% | 11.6 |

Quarters remove 13% of the misses, or about 1.9 points. A static model with ideal placement had promised 3.4 for eighths. Neither reaches the goal of 12.6%.

## Verdict: not built
Each piece would need four leases, paths and wakes in place of one. [Losses of that kind](slot-prices.md#where-the-points-were) are 2.7 points with one or two sources, so they would probably cancel the gain.
A viewer could verify no block before it had all fragments, unless publishing hashed those too.

## Other ways to more copies
| Option | Result |
|---|---|
| Better eviction | An ideal static placement leaves 13.0 points without a holder, at full size. Averaged counts and demand for each block gained at most 0.15 in the coarse model |
| [Copies inside the ISP](isp-copies.md) | 2.5 points after an hour, for 16% extra bytes |
| Caches of twice the size, or idle devices that stay online | About 4.4 points each in the static model. Both change the workload |
