# A shard's time on `homes`

**A shard's logic takes 22 to 23% less time on `homes`, and 16 to 21% less on `steady`. The aim was half.** Delivery cost rose by 0.06 and 0.08 points.

## Problem
At aceb207e, `Shard` was 38% of the samples of six real trackers with 500,000 viewers of `homes`. Searches of the tries were 31% of that, and a third of those were for relays. [Earlier tuning](serving-time.md) had been on `steady`, which has no relays, failed pairs or dormant holders.

A throwaway build counted the searches of the tries for 1,000 exchanges. Most of them could not succeed:

| Caller | Calls | Tries searched | Ranges scored | Results |
|---|---|---|---|---|
| Ranking a working source again | 390 | 810 | 2,990 | 36 changes of source |
| Wakes | 180 | 800 | 2,050 | 11 wakes |
| Early fetching | 130 | 570 | 1,030 | Not counted |
| Claims | 460 | 450 | 1,170 | 4 claims |
| Heartbeats and hints with a costly source | 120 | 330 | 890 | 11 upgrades |
| A first or further source | 57 | 135 | 550 | |
| Relays, for all of these | | 170 | 13,700 | 124 relays found, 16 leased |

## How it was measured
The simulator recorded the calls to every shard, and `ShardReplay` repeated them without cryptography or I/O. Clients were modelled, and the shards were the product's. A change of decisions got its own trace.
Builds took turns on one thread, in separate class loaders, every 100 ms of the trace. The host was a busy Xeon on which one build's time varied by a third, and the difference within a pair by about a point.

The **small** workload is `homes` with 30,000 viewers, 2,500 titles of 16 ranks each, 300 servers and 4 shards, scored for 60 s. It has 72,000 members. A slice with one shard has no dormant peers, so it is no sample of `homes`.

## Result
Both builds are aceb207e, with and without the changes below. Real trackers were not timed.

| µs an exchange, with timers | Before | After |
|---|---|---|
| Small, three pairs | 14.5, 17.0, 16.6 | 11.4, 13.2, 12.8 |
| `steady`, one shard of 40,000 viewers, three pairs | 11.0, 11.3, 8.3 | 9.3, 9.4, 6.5 |
| `homes` with two titles of 20,000 viewers together, and a crowd of 15,000 | 24.1 | 19.9 |

| `homes-sample`, 120 s scored, seeds 11 and 12 | Before | After |
|---|---|---|
| Delivery cost | 16.02%, 17.39% | 16.07%, 17.47% |
| Map cost of a byte | 12.99, 13.58 | 13.06, 13.66 |

## Each change
Gains are against the row above, on the small workload. Its cost varies by about 0.05 points with any change of decisions.

| Change | Commit | Time | Cost, from 31.84% |
|---|---|---|---|
| Flags and Bloom filters in the row answer for failed pairs, avoided sources, backoffs and suspended relays; relayed time is bit-sliced | 868c1f1d | −4% | Equal digest |
| A search ends where no group can beat its limit | a9a85aa9 | −7% | 31.79 |
| A second choice is an estimate; relays have leaves of 16; early fetching reads only near holders; a wake asks the dormant index first | 99c8cae4 | −7% | 31.75 |
| Copies are counted every 90 s, not 30, and ten titles are swept a second, not 100 | 12943093 | −4% with the next row, by subtraction | 31.80 |
| A viewer that awaits a hint does not search at other heartbeats | 15b06762 | | 31.81 |
| Shortages lie in one array | 64cfae02 | −0.8% | Equal digest |
| A record of only failed pairs is logged again every 120 s, not 8 | 4f781672 | −0.4%, and 9% fewer log bytes | Equal replies |
| A viewer with a near source looks up no dormant title | a148ec03 | −1% | Equal digest |

**The bounds.** For each group, a map version stores the lowest cost from outside each level of the locality hierarchy. A search's limit thus becomes a number of leading bits that a holder's code must share with the viewer's. That prunes subtrees, and spares the other ranges of a leaf their cost lookup.
It assumes nothing about the map. With 6,000 groups it takes 0.8 MB, and a version takes 165 ms to build in place of 58, off the serving threads. A holder whose prefix has moved can be missed until its next exchange.

**The estimate.** A refresh still searches for any source that is worth a change. But the second choice only sets the lease's price and lead, so it may be 0.3 above the best, its relay is not sought, and any server of the nearest site stands for the servers.
A claim that such a price invites is checked by a full search, and declined if the choice does not exist.

**Failed pairs.** An election now lengthens a failed pair by up to 2 minutes, and never shortens it. Pairs accumulate for 10 minutes, so a longer run should save more of the log than this one.

## What lost

| Tried | Time | Verdict |
|---|---|---|
| After a miss in the dormant index, only list requests search it again (e0ed547c, removed by 55d08e77) | About −2%, by subtraction | Cost rose by 0.2 points |
| Prefetch every lease, its source and the source's sender; also the swarm; also the nearest leaf of each trie (040caff6, removed by 62c0079f) | +0.9%; +1.5%; +1.1% | Lost, as on `steady` |
| A margin of 0.2 for a change of source | −1.9% | Map cost rose by 1% |
| Leaves of 32, and a search that stops after 32 ranges | +0.5% | Lost |
| Only costly sources claim | −0.5% | Within the noise |
| Build the bounds by a walk over the groups in the order of their codes | 160 ms | No gain |

The last four rows were a constant or a few lines each, and were not committed.

## Wrong guesses
- I took the time for cache misses, since a dependent load took 173 ns here and an independent one 15. But a shard of 2,500 viewers on 100 groups, whose state is a few MB, still took 11 to 13 µs an exchange.
- I expected one hot title to make searches long. With a crowd, its profile has the same shape as the others, with more first searches and hints.

## What stands in the way
An exchange makes about 820 reads and writes of rows, 2.5 searches of a trie, and 2.5 scorings of a source. No compiled method has over 5% of the samples. Searches are now a quarter of the time, so even none at all would not reach half.

| Share of the replay | Part |
|---|---|
| 35% | Choosing the sources of a list, of which 13 points are the second choice |
| 17% | Holdings, indexes, reports and released leases |
| 11% | Wakes, counts and retention values |
| 8% | Prefetching of rows |
| 7% | Hints and timers |
| 22% | Range extensions, writing lists, demand weights, intervals, sessions |

Real trackers add ticket MACs and traffic counters, which were 5% of `Shard` before. The remaining lever is fewer exchanges and fewer changes of source.
