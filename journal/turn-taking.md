# Closing the gap to half the baseline's cost

## Problem
After [the first round](matching.md), `steady` cost 0.55 of `viewer-ranked`, and the conclusion was that even an optimal matching would only touch 0.5.
That was true, and the inference that the target was out of reach was wrong: the optimum assumes one slot for each viewer all the time.

## A faster experiment
A 2M run takes 35 minutes on 8 cores. In `steady`, titles are independent, and 158,800 viewers on 4,000 titles at Zipf 1.0 have exactly the swarm
sizes of every tenth title at full size. That **title sample** (`scenarios/title-sample.yaml`) takes 3 minutes and runs the whole simulator. It leaves out the top five titles, which cost
almost nothing, so a full-size cost is about 0.8 times the sample's plus 0.7 points. Every figure below is the sample's on seed 1, unless it says otherwise.
The baseline costs 56.7% there, and the target is about 33.3%.

## Where the cost was
The report gained `delivery_cost_bound`: 33.3% against our 37.05%. A throwaway census then classified every viewer that was not on a peer in its own ISP. After
the first three changes below, in points:

| Nobody in the ISP holds the piece | A holder has a free slot | Holders are busy with other ISPs' viewers | ... with the ISP's own | Extra, for a server outside the ISP |
|---|---|---|---|---|
| 28.9 | 0.7 | 1.1 | 1.6 | 3.2 |

So 2.7 points had a near holder whose slots were all leased, and a leased slot is idle more than half of the time.

## Changes
120 s of warm-up and 90 s scored, each change by itself:

| Change | Cost | Kept |
|---|---|---|
| None, with the swarm-wide scarcity flag off | 37.05% | |
| Look for a far better peer at each heartbeat of a costly lease, not only at a refresh | 36.57% | Yes |
| ... and place claims then too | 36.23% | Yes |
| Count a server as an occupant's second choice | 36.65% | Yes |
| A distant viewer pays 0.3 for a peer's last slot | 36.82% | Yes |
| A larger switch margin between distant peers | 36.89% | No: it could slow the response to a cost change |
| A steeper lead term for distant peers | 37.01% | No |
| All that were kept | 35.69% | |

Halving the claim margin, scanning 256 ranges and doubling the lead term each changed it by under 0.05.

**Taking turns on a contended peer** was the large step. When a viewer would gain from a busy peer and no occupant can move cheaply, the occupants are told
to fill a buffer and release the slot. 180 s of warm-up and 180 s scored, with a 48 s buffer:

| Variant | From servers | Cost |
|---|---|---|
| Turn-taking | 4.88% | 33.46% |
| ... and confirm a claimed lease's release at once | 4.82% | 33.30% (from 33.39%) |
| ... without claims | 5.40% | 34.31% |
| ... always in preference to a claim | 4.80% | 33.58% |
| ... refill at 12 s for 20 s | 4.99% | 33.58% |
| ... a buffer of 80 s | 4.83% | 33.04% |

It replaced the swarm-wide flag, which needed 100 viewers and so never saw the two or three holders that matter inside one ISP. With 0.7 slots a viewer
(20,000 viewers, 200 titles), the flag left 9.8% of bytes to servers and a cost of 47.1%; now it is 4.7% and 41.5%, against 5.2% and 63.5% for the baseline
(600 s scored; 200 s for the flag and the baseline).

With the scenario's own 90 s of warm-up and 480 s scored, the cost was 33.38%, and the last steps were small. Each was measured at server price 1.2:

| Change | Gain, points |
|---|---|
| Distant viewers take turns only for about a minute after the last contention | 0.15 |
| A buffer of 60 s for 80 s (at the default price, 120 s lost 0.25) | 0.07 |
| Avoid a slow peer for 30 s, not 120 s | 0.06 |
| A server as the second choice, now that turns do most of its work | 0.05 |
| All, at the default price | 0.21, to 33.17% |

The longer heartbeat interval of idle viewers, which delays claims on their leases, costs 0.02 points and saves 9% of the exchanges.

## Is it fair to the baseline?
[Deep prefetch](matching.md#deep-prefetch-commit-4527620-removed-by-65c03a0) was rejected because the baseline gains more from it. Turn-taking also buffers, so the same
test was made: a baseline viewer filled the same buffer after every refusal by a busy peer. It cost 56.80%, against 56.71% without. The baseline already holds a slot only
during a transfer, and has nothing to gain. Turn-taking gives the product the same use of idle slot time, while every slot still has one lease.

It is not free: viewers fetch 0.3% more bytes, which a seek or a departure wastes. The delivery cost includes them.

## Wrong guesses
- **That short runs would do.** A cold start makes most peers contended, so buffers filled during the warm-up were played during scoring. That made deeper buffers
  look better, and a contention time of 120 s better than 300 s. Longer runs reversed both. A 20-minute run showed
  that the figure does not depend on the cold start: its first two minutes were its worst.
- **That one contention time would do.** Peers that a cold start had marked together expired together, and the cost of the scarce workload swung between 41% and 61%
  of bytes received, with a period of 4 minutes. With 200 to 400 s, chosen by peer id, it stays between 42% and 51%.
- **That every waiter should mark its best peer.** In a uniform swarm they all marked the same one. A mark now hides the peer from other waiters for 3 s.
- **That the bounds would be unaffected.** They counted a buffering viewer as playing from its cache, which lowered `server_share_bound` from 5.2% to 4.2%. They now count
  its next missing piece, and agree with the baseline's bounds to within 3%.

## At full size
`steady` fell from 30.0% to 27.3% on the worst of the three held-out seeds, and its server share from 4.8% to 3.9%. The ratios were 0.501, 0.483 and 0.496. Nothing was tuned
after those runs. Seeds differ by more than the changes of the last table together, and so does their bound.

`peak` gave 0.485, 0.467 and 0.479. On the title sample, a server price of 1.2 gains 0.07 points, which is the size of the one miss. It was not adopted: it
sends 15% more bytes from servers, and would have been chosen for a held-out seed.

## Not built
A viewer up to 15 pieces behind a holder's eviction point, or behind a near viewer without slots, could prefetch its way into a better position. The
estimate is 0.5 to 0.8 points, but it must then keep that lead, which the fill-and-drain buffer cannot.
