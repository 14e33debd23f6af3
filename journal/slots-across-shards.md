# Slots that another shard needs

## Problem
`mixed-bitrates` took 44% of its bytes from servers, against 38% for `viewer-ranked`. The expected cause was that a 1 Mbit/s viewer leaves its lease idle.
The same run on **one shard** took 39.7%, so most of the gap was elsewhere. A peer that caches four titles has one slot and up to four shards. Its viewers
take turns only when their own shard sees a waiting viewer, and a shard asked for a slot only for viewers on servers, never for one on a distant peer.

## Changes
Seed 1. `long-tail` is at scale 0.03, with 180 s scored.

| Change, each by itself | `mixed-bitrates`: servers | Cost | Extra bytes | `long-tail`: cost |
|---|---|---|---|---|
| None | 44.1% | 103.0% | 6.0% | 90.3% |
| **A**: a shard weighs a waiting viewer in the peer's ISP at 64, and one on a server at 16 | 43.7% | 102.8% | 6.1% | 89.5% |
| **B**: the peer recalls a leased slot for a heavier shard, and its viewer takes turns | 40.7% | 102.3% | 7.3% | 90.5% |
| C: viewers of 2 Mbit/s or less lease each piece just in time, with no deep buffer | 44.3% | 102.6% | 5.1% | |
| C, releasing the lease with an exchange of its own | 42.8% | 101.3% | 5.2% | |
| D: return an idle slot at once, not with the next heartbeat | 43.1% | 102.4% | 6.0% | |
| Keep the weight while a slot is free | 44.1% | 103.0% | 6.0% | |
| A buffer of 40 s, refilled at 12 s | 45.1% | 103.6% | 4.1% | |

| Together | Servers | Cost | Extra bytes | `long-tail`: cost |
|---|---|---|---|---|
| **A and B: kept** | 40.2% | 101.6% | 7.3% | 89.3% |
| A and B, recalling only for a viewer in the peer's ISP | 40.9% | 101.6% | 7.1% | 89.4% |
| A and C | 42.7% | 101.1% | 5.2% | |
| A, B and C | 41.4% | 101.5% | 6.1% | |
| B, C and D | 41.3% | 101.9% | 6.1% | |
| B, and C for every contended viewer of up to 4 Mbit/s | 45.5% | 105.0% | 3.3% | |
| `viewer-ranked` | 38.5% | 104.0% | 1.7% | |
| `viewer-ranked-sticky` | 37.8% | **92.2%** | 1.7% | **88.5%** |

With the change that sends viewers in [lockstep](lockstep.md) ahead, A and B give 40.8% and 102.2%. `peak` at scale 0.05 costs 57.99%, against 57.96% at the release.

B needs no new field: a budget below the leases, with a lease limit that still covers them, says it. C and B do not add up, and C weakens the buffer that
rides out a failover, so it was removed (commit "Lease long pieces just in time"). With D the run sent 47% more exchanges, probably because idle slots bounced between shards.

## The target is missed
The sticky baseline is 9.4 points cheaper on `mixed-bitrates` and 0.8 on `long-tail`. About half of the larger gap is buffers that a seek or a departure wastes: views here last about
3 minutes. The rest is locality, with 26% of its bytes from the viewer's ISP against 21%. Both come from sharing a slot piece by piece, which a lease cannot do while it changes hands
through two heartbeats and perhaps two shards. Tuning has now missed twice. The next design should let one slot carry several leases with windows that do not overlap, so that no exchange and no buffer is needed for a turn.

## The load that the SDK reports

A `demand_weight` of 64 or more means a viewer in the peer's ISP. While such a shard, or a wake request, lacks slot time, the SDK reports `load_percent` 100 to shards of lower weight; otherwise 40 over its slots to the wake shard.
