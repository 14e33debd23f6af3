# Fewer exchanges behind home routers

**Viewers of `homes` send 0.13 exchanges a second, down from 0.15, for about 0.23 points of delivery cost. The aim was 0.11 for 0.2 points, and is not met.**

Unless stated, figures are from `sim`, with real shards and clients, and a modelled network. The *slice* is `homes` with 25,000 viewers and 500 titles of 80 ranks each, scored for 240 s. Its baseline matches `homes-sample`'s
to 2%, but it gains more. Rates are viewers' exchanges per 1,000 viewers and second. Costs of nearly equal builds differ by about 0.05 points, and the later rows include other changes to searches.

## Problem
A throwaway census in `ExchangeProcessor` and `SendSchedule` classified each exchange of the slice, on seed 1.

| Link | Rate | Of which |
|---|---|---|
| Primary, with an offer | 83 | 55 on the 10 s timer; 15 requested early; 4 without hints; 3.5 followed; 2 at a range's end; 1.6 for a retired lease |
| Primary, without one | 25 | 17 on the timer; 4 requested early; 1.4 without hints |
| Cached titles | 41 | 23 with a lease; 2.6 waiting for one; 6.3 to wake and to sleep; 7.1 renewals; 1.3 registrations |

**Wrong guess: that woken links are mostly waste.** Three of four wakes lead to a lease, and half of those links' exchanges only keep a leased peer listed. Timers are two thirds of the total.

## Changes
The baseline is 148 and 149 on seeds 1 and 2, at costs of 17.58 and 20.61%.

| Change | Rate | Cost | Kept |
|---|---|---|---|
| A woken link echoes its stamp in the exchange that offers its slot, and only links with idle cells give them up | -3.3 | These four together: +0.13, +0.06 | Yes |
| A shard without a demand regains idle slots with its next heartbeat | -0.6 | | Yes |
| A leased link for cached titles sends every 13 s | -4.5 | | Yes |
| A viewer that cannot upload is no source, and one with the capability polls every 13 s over HTTPS | -2.8 | | Yes |
| Renewals every 255 to 295 s, for 210 to 270 | -0.9 | Not measured alone | Yes |
| **A peer with a load and no lease sends every 20 s** | -13.5, -15.1 | +0.13, +0.19 | Yes |
| The same, only if its own source is a near playing peer, or few can use it | -9.5, -9.1 | +0.12, +0.09 | No: the same price |
| **A viewer polls after a wake, and a failure starts a search at once** | +3.5, +3.7 | -0.11, -0.22 | Yes |
| The search after a failure alone (0cf054ef), against both | -2.8, -2.1 | +0.05, +0.12 | No |
| Refresh intervals recover after a wave | -4.3, -5.2 | +0.14, +0.03 | No: beyond the budget |
| Leased peers send only before their viewers renew | About -5 | About +0.17, on one seed | No |
| Intervals of 10.5 and 21 s | -3.7 | +0.05 | No: it leaves 0.4 s for a first return |
| 20 s for viewers without a demand (8b432986) | -1.8 | Not measured alone | No |
| Waking 36 s ahead, and for two pieces | +0.7, +1.2 | +0.01, -0.05 | No |

The rates of the first five rows are their classes' in the census. "Let leased peers send only before their viewers renew" (eb1368f7) has the largest losing design, and "Keep leased peers listed, since their
viewers pay more than the heartbeats cost" (936fddaa) removes it. For every source, and without deferred refreshes, its prototype reached 118 for 0.7 points. It also extended ranges of peers that had been silent for 20 s, which the checker reported.

### Peers that are listed two thirds of the time
A stamp lasts 15 s, so a peer that sends every 20 s is unlisted for about 6 s. Without a lease, nobody depends on it. The rule applies to peers that report a load, as all with cached titles do: they
are a later choice already. No peer of `steady` does.

A viewer can lease such a peer before it has sent again. While the peer is unlisted but not yet due, the viewer's heartbeat gets no list and its refresh is `DEFERRED`, as after an election. A repair replaces the peer.
No reply names it, so the bound on silent peers and the rules for budgets did not change. The documented interval did: it was at most 10 s with an offer.

The lab's `expired_peer_share`, `peer_expiries` and `expired_live_sources` count these gaps too, so in `homes` they no longer show an overload by themselves.

### Intervals that stayed short
`IntervalSpreader` spaced due times by the measured rate, which its own short intervals had raised. 90 s after the joins, the mean refresh interval was still 16.0 s. Counting each exchange by its interval's share gives 19.5 s.
A spacing factor of 1.2 gave 19.4 s, but would leave waves of 20%.
"Let intervals return to their full length soon after a wave" (b63b74f0) has the weights, which also spare 7.5% of the lists. "Remove the weights of the interval spreader, which exceed the budget for delivery cost" (166929e4)
removes them: `homes-quarter` had 0.07 of its 0.3 points left, and they cost 0.085 on average. They are the first thing to restore if that budget grows.

Heartbeats had recovered without it (9.7 s, and 9.4 s with it), so they kept the old count. That was decided after `OverloadTest.successorWithLateCommitsExpiresNoSource` had failed with both weighted.
One peer expires in that scenario on 2 of 8 seeds before the change, on 3 with both weighted, and on 1 with only refreshes weighted, so the test cannot tell them apart.
The 20 s for viewers without a demand were dropped after `joinsAtThreeTimesCapacityAreDelayedAndDisplaceNoMember` had failed with them: peers were expired for 0.11% of the time on its seed, and 0.01 to 0.03% on three others.

## Result
At 44f92252, which has the kept changes, `homes-quarter` costs 16.64% for 16.41%, and 2M viewers on real trackers sent 0.134 datagrams a second for 0.16.
These runs of `homes-sample`, one each, still had the spreader's weights. All later builds include the cheaper searches, whose part of the cost was not measured. `steady` was not run for this entry.

| Seed | Exchanges a second | Delivery cost | Late pieces, of 6.5M |
|---|---|---|---|
| 1, against aceb207e, with both intervals weighted | 0.149 to 0.127 | 15.92 to 16.16% | 0 to 2 |
| 2, 936fddaa against 92c502a9 | 0.152 to 0.130 | 19.06 to 19.27% | 0 to 2 |

## Faults
Two of six trackers of the slice are killed. They lead a third of the shards, but about half of the load. The rates include 0.05 from servers, which is 0.003 to 0.012 at larger sizes.

| Build | Worst 5 s | Over normal |
|---|---|---|
| With the first three changes | 0.303 | 1.60 |
| With the longer intervals and the poll | 0.292 | 1.63 |
| With recovering intervals, and without the poll | 0.269 | 1.59 |

All three miss the gate's ratio of 1.5 at this size. Four fifths of the excess are the datagrams that each link repeats to find the new leader, so it falls with the normal rate. The server share had recovered in each.

## What stands in the way
Each longer interval cost 0.01 to 0.03 points for one exchange less, so 0.11 would cost about half a point. Faster wakes buy a point for fewer exchanges than heartbeats do, and are the next thing to try.

- 65% of viewers upload, and must refresh within 22.5 s but stay listed for only 14 s. Those with a lease send two exchanges for each refresh.
- An interval of 13 s for all of them leaves no return within the stamp, so a sudden overload would unlist them.
- A longer retention would halve the renewals, but double the departed peers that a shard stores and wakes.
