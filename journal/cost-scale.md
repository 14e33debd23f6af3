# The unit of a score

## Problem
Ranking adds prices for load, lead and servers to a map's cost, so it needs a unit. That was the median cost over all pairs of groups, and it had only been
tried on the reference map, where 91% of the pairs cross ISPs and cost five times as much as the others.

## Method
A sweep of 18 workloads in `sim`, seed 1: `steady` with 8,000 viewers, 200 titles, 12 ISPs, 300 groups and 24 servers, 120 s of warm-up and 240 s scored.
Each changes one thing: bitrates of 1 to 20 Mbit/s, 500 kB pieces, downlinks of 8 to 20 Mbit/s, 5% datagram loss, 30% unreachable and 20% slow peers, 60 seeks an hour,
a cache of 12 pieces, round trips up to 250 ms, titles of 10 to 40 pieces, or the map. All met the gate with 0 violations, as did three runs with a crowd, a tracker's
crash, the departure of half the viewers in a second, and a server outage. But two kinds of map were far from their bounds:

- **Ranks.** With costs of 1, 2, 3 and 4, the ISP boundary was worth 0.25, less than the lead term, and a peer in the viewer's ISP counted as costly.
- **An incumbent.** When one ISP has most of the groups, the median is a cost inside it. Every price shrinks fivefold, and a near server beats any peer in another ISP.

## Options
1. The quantile of a cost. Not built: it would stretch the 20% jitter between ISPs over nine tenths of the scale.
2. A penalty for crossing ISPs. Not built: it can reverse the order that the map states.
3. **Two medians.** The one between ISPs becomes 1, and the one inside an ISP at most 0.2, with straight lines between. The order is kept, and the reference
   map's scale changes by about 2%.

| Map | From servers: before; after | `server_share_bound` | Cost: before; after | `delivery_cost_bound` |
|---|---|---|---|---|
| 1, 3, 10, 50 | 4.73%; 4.71% | 5.3% | 27.8%; 27.8% | 28.4% |
| 1, 2, 4, 1000 | 4.72%; 4.69% | 5.3% | 27.7%; 27.7% | 28.4% |
| 1, 2, 3, 4 | 4.86%; 4.69% | 5.3% | **32.0%; 27.8%** | 28.4% |
| The same with 20% jitter, so that the tiers overlap | 4.92%; 4.76% | 5.3% | 33.9%; 31.2% | 28.4% |
| One of six ISPs has 75% of the viewers | **7.88%; 4.55%** | 5.3% | 14.2%; 14.0% | 14.5% |
| One of two has 90% | 6.48%; 4.52% | 5.3% | 7.9%; 7.6% | 8.3% |

The ISP comes from the PID's name, as for feeds and traffic statistics. A map whose names do not say it gets the old unit.

## A wrong guess
With 60 seeks an hour, viewers fetched 15% more bytes than they played, which suggested that frequent seekers should not [take turns](turn-taking.md). Without turns the waste
fell to 5%, but the cost rose from 73.3% to 79.1%. Nothing was changed.

## Left
At 20 Mbit/s, servers send 31% of the bytes (32% for `viewer-ranked`), because the peers' slots carry only 12 Mbit/s for each viewer. Both bounds count one slot for
a viewer, so they are too low for titles above the slot rate.
