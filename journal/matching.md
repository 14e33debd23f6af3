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
