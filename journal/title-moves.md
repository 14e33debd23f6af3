# Cached copies of a split title

## Problem
A peer registered a cached title with the title's home shard. Once the title was split, its viewers were in partitions that could neither see nor wake those copies, and the home shard gave them the lowest value,
so devices evicted them. On `homes-sample`, turning splits on cost 1.7 points with relays.

## Options
| Option | Verdict |
|---|---|
| Partitions ask the home shard for holders | Not built. Leases would cross shards |
| The peer computes its partition | Not built. It would need the map and the splits |
| Redirect the link, as for a viewer | No. A link has several titles, which belong to different shards |
| **The shard names one misplaced title in its cache advice** | Chosen. The peer moves it to its link with that shard. The same rule returns titles after a merge, and follows added shards |

A dormant peer is checked at each of its rare exchanges, and a playing one at a refresh. The partition values the copies from its own counts, which cover the holder's ISP.
A peer of the previous release follows no move, and keeps the lowest value for such titles.

## Gain
`sim`, `homes-sample` with splits on, seed 11, 60 s scored, one run each: 21.43% to 19.76%, which is the cost without splits (19.75%). Datagrams to trackers rose from 0.283 to 0.287 for each viewer and second.
