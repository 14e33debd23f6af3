# What a cache keeps

## Problem
Oldest-first eviction fills an ISP's caches with its most popular titles, which its playing viewers supply anyway. Only a tracker knows an ISP's copies and demand.

## Design
A shard counts the online copies of each block of 32 pieces, in each ISP and in all, and each title's fetches with a memory of 6 hours. One more copy is worth

    ISP's fetch rate x 0.55^(other copies in the ISP)  +  0.8 x total fetch rate x 0.55^(other copies anywhere)

The factor [later became](slot-shortfalls.md) 0.45, and 0.62 for titles that need several slots. The second term is a server outside the ISP. An open peer also counts the viewers that reach only open peers, against the open copies. Peers that most viewers cannot
reach are no copies, and those without slots get no values. An ISP's demand starts as its share of the title's, and follows its own fetches after about 1,500, so a regional title is valued where it is watched.

- **The device decides**, from logarithmic values that are comparable across shards. Eviction orders from the tracker would need one shard to know all of a device's titles.
- **Herding.** Values are sent every 2 minutes at different times, averaged with the stored ones, and lowered by up to half a doubling by a hash of peer and title.
- **Followers** need the pieces just played, so the newest tenth of the cache is exempt.
- **Counting is lazy**, every 30 s for each viewer ([later 90 s](search-time.md)). Between counts, an exchange adds to one field.
- The values are an optional file in the cache directory, so the viewer's state keeps version 1.

## Tuning
First on the [coarse model](earlier-sessions.md) of `homes-sample`, by its share of pieces without a usable copy in the ISP, and anywhere:

| Change from a factor of 0.4, a split penalty of 8 and equal blending | In the ISP | Anywhere |
|---|---|---|
| None | 29.1% | 2.16% |
| Factor 0.25; 0.55 | 28.7%; 30.0% | 2.06%; 2.31% |
| No server term; weight 0.3 | 28.3%; 28.6% | 3.43%; 2.53% |
| A new value counts a quarter; an eighth | 29.2%; 29.5% | 2.18%; 2.22% |
| A twentieth of the cache exempt | 28.8% | 2.10% |
| No split penalty | 28.8% | 2.12% |
| A title's first blocks weigh 3.5 times as much | 29.1% | 2.21% |

**Wrong guess: that this share is the cost.** The factor 0.25 was adopted from it, and cost a point. The model has no slots and no changes of source, and the simulator
reversed three of its results. `homes-sample`, seed 1, 120 s scored:

| Factor | Split penalty | Exempt | Cost | Exchanges a second for each viewer |
|---|---|---|---|---|
| 0.25 | 8 | 1/10 | 27.1% | 0.301 |
| 0.4 | 8 | 1/10 | 26.1% | 0.300 |
| 0.4 | 8 | 1/6 | 25.8% | 0.295 |
| 0.55 | 8 | 1/10 | 25.5% | 0.296 |
| 0.55 | 16 | 1/10 | 25.0% | 0.292 |
| 0.55 | 16 | 1/6 | 25.1% | 0.288 |
| **0.55** | **32** | **1/10** | **24.7%** | 0.289 |
| 0.65 | 24; 64 | 1/10 | 24.8%; 24.7% | 0.288; 0.286 |
| 0.7 | 16; 32 | 1/10 | 25.2%; 25.1% | 0.287; 0.285 |
| 0.8 | 24 | 1/10 | 26.2% | 0.282 |

At the factor 0.25, exempting a twentieth cost 0.7 points more than a tenth. From the factor 0.4 to the chosen row, pieces without any holder in the ISP rose by 0.9 points, and those with a busy or late one fell by more.

## Gain
Seed 1, with dormant peers and lease windows. Without values, every cache evicts its oldest piece, in the earlier sessions too.

| | Cost without values | With | Exchanges a second for each viewer, without | With |
|---|---|---|---|---|
| `homes-sample`, 120 s | 29.4% | 24.6% | 0.263 | 0.287 |
| `title-sample`, 720 s | 31.4% | 31.3% | 0.230 | 0.230 |

Values add no exchange of their own; more titles are woken. In a profile of `sim` on a 20,000-viewer sample of `homes`, counting and values took 12% of the 1,277 samples inside `Shard`.
Nearly half of that is a sweep whose cost does not grow with the viewers. Real trackers were not profiled.

## What is left
A throwaway census at the chosen row classified each fetched piece whose viewer had no source in its ISP, in percent of all fetched:

| The best holder online in the ISP | Viewers that reach most peers | Viewers that reach only open ones |
|---|---|---|
| None | 11.8 | 2.9 |
| Of a class that the viewer cannot reach | 0.9 | 3.8 |
| A failed pair | 0.6 | 0.2 |
| Dormant, waking or gone | 0.6 | 0.2 |
| Without a free slot | 0.9 | 0.7 |
| With a free slot | 0.6 | 0.3 |

The first two rows are 19 points, and no setting above brought them below 18. Another 5.4% of pieces went to viewers with both a near and a distant source. A device can keep only 500 of the pieces that it happened to play,
and half of the devices cannot serve most viewers. Half of the baseline's cost is about 13%, so eviction alone does not reach it; [copies](isp-copies.md) change what a device can hold.
