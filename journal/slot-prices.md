# Slot prices, in place of one owner for a peer's slots

## Problem
With relays, `homes-quarter` cost 18.3 to 19.7%, against a target of 18%. The plan was to give each peer's slots one owner, so that none is stranded in another shard.

## Where the points were
A throwaway census classified each paid transfer by the best holder online in the viewer's ISP. All runs here are `sim`, seed 11, one each, with splits on, 6 earlier sessions and a warm-up of 70 s.
The **sample** is `homes-sample`, 40 s scored. The **small** one has 20,000 viewers and 400 titles, 50 s scored; it has fewer relays in each ISP.

| Best holder, on the sample | Before | After |
|---|---|---|
| None, or a faulty one | 14.65 | 14.44 |
| The viewer has a lease on it, which carries too few pieces | 1.86 | 1.13 |
| Free, but not chosen; two thirds need a relay | 0.75 | 0.66 |
| Busy | 0.62 | 0.34 |
| Avoided by the viewer, or unlisted | 0.52 | 0.10 |
| Dormant, waking or not indexed | 0.42 | 0.31 |
| Idle, with its budget in another shard | 0.18 | 0.19 |
| First pieces and rescues, whoever holds them | 0.92 | 0.91 |
| **Total** | **19.91** | **18.07** |

**Wrong guess: that slots are stranded idle.** That row is 0.18. Traces of the second row showed that they are *leased*: the only near holder of a rare title served viewers of a popular one, or distant viewers, who had other sources.
Claims settle that only within a shard, and only for a peer without any free window. A viewer at 10 Mbit/s then had one or two of its five pieces a frame from that holder, for minutes.

## Options
| Option | Sample | Datagrams a viewer and second | Verdict |
|---|---|---|---|
| Neither | 19.91 | 0.158 | |
| One owner, bounded by a run on **one shard** | 17.02 | 0.107 | Not built |
| **Prices, with the other changes below** | 18.07 | 0.167 | Chosen |
| The same on one shard | 16.40 | 0.106 | |

One shard is more than an owner could give: it has no wake, pools all relays, and lets claims reach every lease. An owner would add a call between shards to a third of all leases, and a second Raft group to their safety argument.
It was not built, so the comparison is with that bound. **Up to 1.7 points remain for it**, and 4 to 11 on [random workloads](random-workloads.md#second-round) with returning devices.

A price needs no new field and revokes nothing. A peer reports it as `load_percent`, which ranking already weighs by up to 0.4, so a viewer with a second source moves at its next refresh, and any other stays.

| Change, each by itself | Run | Gain |
|---|---|---|
| Wake a dormant holder although the viewer has a near lease, if a costly one carries the rest | Small | 0.66 |
| A load of 40 over its slots, from a peer with cached titles to the shard of its watched one | Small | 0.29 |
| A load of 100 while another shard waits for the peer, and a prompt release of such leases | Small | 0.28 |
| A lead of 16 s from near peers, in place of 6 s; 0.6 points more extra bytes | Sample | 0.25 |
| Widen a near lease into adjacent free cells, on its relay too | Small | 0.20 |
| Relay a failed pair at once. The report of a failed direct path had excluded the source for 2 minutes | Sample | 0.18 |
| A price of 0.4 for a distant peer that its own ISP needs | Small | 0.15 |

| Rejected, on top of those | Result |
|---|---|
| A relay's price of 0.15 in place of 0.4, without the prompt release | 18.25: relays fill up |
| 0.3 more for every distant source, without the prompt release | 18.03 |
| A price for a source less than 30 s ahead, to save its polls | 0.25 worse on the small run, for 0.5% fewer datagrams |
| Retention with a factor of 0.42 for each copy, and a weight of 0.5 for servers | 18.35: 0.4 fewer points without a holder, and 0.7 more with a busy one |
| Retention from copy counts averaged over an hour; from demand for each block | No gain; 0.15, in the coarse model |

## What it costs a tracker
Datagrams rose by 6% on the sample and 3% on the small run, mostly for the added wakes. `tools/benchmark-shard` on shard 0 of the small run without splits, on a busy machine: 1,395 exchanges a second before and 1,397 after,
at 8.1, 7.8 and 8.0 µs before and 8.2, 8.0 and 8.4 µs after.

## Result
`homes-quarter`, seeds 601 to 603, 180 s scored: **18.4%, 17.4% and 17.8%**, so the target is missed on one seed. The bounds without copies are 17.6%, 16.8% and 17.2%.
The cost is now 0.6 to 0.8 above that bound, and was 2.1 to 2.6. What stands in the way is what the caches hold: see [coded caches](coded-caches.md).
