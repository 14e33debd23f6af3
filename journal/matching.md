# Matching viewers to peers in a moving swarm

## Problem
Static models said that halving the delivery cost needs near-optimal matching: an optimal matching leaves 5.0% of bytes to servers,
the target is 1.25 times that, and 28% of viewers have no match inside their own ISP. A running tracker decides one viewer at a time.

## A reduced model first
Before the simulator existed, a throwaway harness drove the real `Shard` with scripted viewers: the reference population, seeks and
departures, one piece every 4 s, no transfers, no slow or corrupt peers. About 400,000 viewers in a sample of titles stratified by
popularity, weighted to 2M; one seed, 120 s scored. Its matching bound was 5.04 to 5.10%, and 27.7% of viewers had no match in their own
ISP, which agrees with the static models. Cost is server share plus cross-ISP share.

| Change | Server | Cross-ISP peer | Cost | Source changes per 100 pieces |
|---|---|---|---|---|
| Cheapest free holder, no lead term | 6.79% | 25.9% | 36.4% | 0.95 |
| Lead term 0.6 x lead / (lead + 100) | 6.05% | 24.7% | 34.2% | 1.82 |
| ... a steeper one, 1.2 x lead / (lead + 300) | 6.07% | 24.9% | 34.3% | 1.73 |
| ... release a replaced lease at once, with an extra exchange | 5.99% | 24.6% | 33.9% | 1.85 |
| Lead term 0.6 and claims, margin 0.9 | 5.65% | 25.2% | 33.9% | 1.93 |
| ... margin 0.4 | 5.55% | 24.4% | 33.1% | 2.02 |
| ... margin 0.2 | 5.52% | 24.3% | 32.9% | 2.11 |
| ... margin 0.25, switch margin 0.05 for 0.1 | 5.56% | 24.3% | 33.0% | 2.53 |
| ... margin 0.25, scan 64 ranges for 192 | 5.53% | 24.3% | 32.9% | 2.03 |
| ... margin 0.25, lead term 0.3 | 5.56% | 24.2% | 32.9% | 1.58 |

Chosen: claims with margin 0.25, lead term 0.3, scan 64.

- **The lead is a price, not a tie-break.** With costs that vary by 20% for each pair there are no equal costs, so "among equals, the
  closest ahead" would never apply.
- **Claims** were the largest gain after that. The remaining server bytes were in swarms of 5 to 100 viewers (at ranks 2,561 to 5,120: 7.0%
  against a bound of 4.0%), where the one peer far ahead was serving somebody who had a second choice. No static price can fix that,
  because the viewer who needs the peer arrives later. With claims that class fell to 5.3%.
- Revoking a lease outright was rejected without building it: the occupant may have no alternative, and the tracker only learns that
  from the occupant's own position at its next exchange.

Wrong guesses: that the 4 s for which a replaced lease stays charged would matter (0.2 points, not worth an extra datagram), and
that a larger scan would find better holders (64 ranges are as good as 192, because the trie yields the nearest first).

## The simulator, at 2M viewers
Seed 1, `steady`, 20 to 60 s scored. Shares are of bytes played, a tenth of which come from the viewer's own cache after a seek, so they
are about a tenth lower than those above.

The first run met every target but one: no late piece, 5.02% from servers against a bound of 4.28%, and a cost of 30.2%. But `viewer-ranked`
cost 55.1%, not the 68% that the static models had suggested, so the ratio is 0.55 and the target is 0.5.

**Why the ratio resists.** The baseline holds a slot only during a transfer, so it gets below the matching bound's assumption and uses
fewer server bytes than we do (4.7%). And its tracker lists only peers that can upload. With a list of 50 members of any kind, a third of
which have no slot, it costs 60.6% and the ratio is 0.499; the stronger baseline was kept. On our side, 27.7% of fetching viewers have no match in
their own ISP under an optimal matching, and 26.2% have none even with unlimited slots (reduced model). An optimal matching would cost about
27.5%, a ratio of 0.50. So ranking alone can at best touch the target.
[turn-taking.md](turn-taking.md) continues from here, and reaches 0.48 to 0.50.

| Attempt | Server | Cross-ISP | Cost | Outcome |
|---|---|---|---|---|
| Defaults | 5.02% | 25.2% | 30.2% | |
| Server price 1.2 | 5.30% | 24.9% | 30.2% | |
| Server price 0.9 | 8.90% | 20.4% | 29.3% | Misses the offload target |
| Server price 0.5 | 14.0% | 15.3% | 29.3% | The same. An in-ISP server byte and a cross-ISP peer byte both cost 1, so the price mostly trades one for the other |
| Server price 0 | 65.8% | 15.1% | 81.0% | A near server beats most peers |
| Prefetch 60 s from peers in the viewer's ISP | 4.64% | 23.7% | 28.4% | Not adopted; see below |
| The same, 120 s | 4.67% | 23.4% | 28.1% | |
| `viewer-ranked` with the 60 s prefetch | 4.97% | 38.8% | 43.7% | |

The default price stays 2: the cost curve is flat within a point from 0.5 up, and only 1.2 and above keep server bytes within 1.25 times the bound.

### Deep prefetch (commit 4527620, removed by 65c03a0)
A viewer with a source in its own ISP buffers ahead, and rides out that source's departure without crossing ISPs. It lowers our cost by 6%,
and would give a ratio of 0.515 against the unchanged baseline. But it belongs to the fetch logic that all policies share, and the baseline
gains more from it (21%), because it sees a near peer only now and then. The honest ratio becomes 0.65. It also needs a "nearby" flag in
each assignment, and in the reduced model it fetched 3% more bytes that were never played (8% at 120 s). It remains the largest known saving
in absolute terms, for an operator whose viewers do not pay for data.

### Taking turns on scarce slots (replaced in 899d70a)
A lease holds a slot that a 4 Mbit/s title uses 40% of the time. With the reference supply of 1.5 slots a viewer that hardly matters, which
is why the first design ignored it. That was a wrong generalization: with 0.7 slots a viewer (20,000 viewers, 200 titles, 200 s scored),
the product was worse than the baseline.

| Policy | Server | Cross-ISP | Cost |
|---|---|---|---|
| `viewer-ranked` | 5.3% | 59.1% | 64.3% |
| Leases held all the time | 26.6% | 57.3% | 83.9% |
| **Buffer 48 s, release the slot until 20 s are left** | 9.2% | 43.9% | 53.1% |
| The same with 80 s | 9.2% | 43.7% | 52.9% |

Leases of a few seconds, scheduled by the tracker, would do the same with two more log records and a list for each piece. Buffering needs
no new message: the shard sets a weight that the acknowledgement already had. It is on only in swarms that show a shortage, because a buffer
is wasted at each seek. With the reference supply (50,000 viewers, 2,000 titles) it changed the cost from 46.5% to 45.9%.

### Splitting hot titles
`flash-crowd` at 2M. Without splits, the busiest shard had 2.52 times the mean exchange rate; with them, 1.19. Splitting costs offload
only at first: in the crowd's first four 10 s intervals, servers sent 64, 26, 16 and 12% of the new title, against 58, 20, 13 and 11% unsplit,
because each partition needs its own first viewers.

### Cached titles
`long-tail` at 2M, 30 s scored: 5.21% from servers without them and 1.68% with them. The price is 47% more heartbeats, for the extra shards.

## The ranking rules

| Source | Score |
|---|---|
| Peer | `cost[peer][viewer]` + up to 0.4 for load + up to 0.3 for how far it is ahead of the viewer + 0.3 for the last free slot of a distant peer + up to 0.03 for its leased share + up to 0.3 for an open peer that the viewer does not need + 0.4 for a distant peer that its own ISP needs |
| Server | `cost[server][viewer]` + up to 0.4 for load + the server price (default 2) |

- A peer far ahead is kept for viewers that nobody else can serve.
- A working source is replaced only by one that scores 0.1 better. A viewer with a costly source, one that scores above 0.7, gets a [hint](../docs/protocol.md#hints)
  as soon as a better peer is free: a swarm lists up to 512 such viewers, and searches again for them only when a peer enters its index.
- It can also claim a busy peer from a viewer that has a second choice. Across shards, the peer reports a [load](../docs/protocol.md#cached-titles) that moves such viewers.
- A window is as long as the viewer's pieces take, so a slot of 10 Mbit/s carries two viewers at 4 Mbit/s. A list widens near windows and adds sources until they cover the bitrate, with a bridge for pieces that are due before they open. An idle server gives whole slots.
- Viewers that need the same piece at the same time cannot serve each other, so the shard has some uploaders among them buffer 60 s from a server.
- Failures reported by two different viewers back a peer off, for 15 s at first and twice as long each time. A report of slowness counts once its viewer has
  done better with another source, and a viewer that fails with a third source in a row is ignored. A peer that one viewer cannot reach is unlisted as soon as it also misses a heartbeat.
- Reports count only from viewers with a lease on the source, and once for each signed-in user. Two of corruption, or four whose leases are forgotten, ban a peer from the shard, until it has been silent for a day. A failing server, and its site, become the last choice but are never excluded.
- A cost change re-ranks nobody at once. Each viewer gets it at its next refresh.

Each assignment says how far ahead to fetch, since a seek wastes that. A small cache or an adaptive player limits it.

| Source | Lead |
|---|---|
| A server or a distant peer | 2 s |
| A near peer | 16 s; up to 300 s if it is the only one |
| A near peer that has only later pieces | Up to 400 s, out of order |
| Any, for an uploader behind a viewer of its ISP that uploads nothing | Up to 800 s, out of order, so that those pieces enter the ISP once for both |

Each swarm keeps its free holders in a trie whose key follows the cost hierarchy. A search meets the viewer's group first, then its
metro and its ISP, and stops after a bounded number of holders.

Reachability:

- The leader tells a source of each new lease, and both ends punch. The viewer keeps its previous source until the path is open; a piece that cannot wait comes from a server.
- If no near holder connects, an open peer in the ISP of either end [relays](../docs/protocol.md#relays), at a price of 0.4, or 1.3 for a distant holder. A shard that lacks a relay wakes a dormant one. The list leases a window of both. The search reads at most 3 holders and 12 relays for each.
- A failed pair needs a relay for 10 minutes, or until the source's mapping changes. A viewer repeats its last three to each shard that it joins. A source with over 128 failed pairs gets no new viewer for that time. A peer is backed off only after three in a row, and a viewer with four gets open peers for 2 minutes.

Caches:

| Mechanism | How it works |
|---|---|
| Retention | A shard counts each block's copies and each title's demand in every ISP. A block is worth its demand times 0.55 for each other copy. Peers store these values and evict the lowest, except the newest tenth of the cache |
| Cached titles | A peer is dormant in up to 8 other shards: it reserves no slot there, and returns every 4 minutes. When a viewer has no near source for its next 24 s, the shard wakes a holder through the shard that gets its heartbeats. Copies of a split title move to the partition of the peer's location |
| Copies, off by default | A playing peer asks a random shard for a range that is rare in its ISP, and fetches it from a peer there. This needs the [operator's budget](../docs/runbook.md#policy-commands), the [device's](../docs/sdk.md), and a grant for the title |
