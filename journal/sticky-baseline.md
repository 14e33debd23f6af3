# A fair baseline, and a true bound

## Problem
The published cost ratio of 0.5 was against `viewer-ranked`, which discards its best peer at every refresh and never buffers. `delivery_cost_bound` assumed one slot for
each viewer all the time, and the product went below it.

## Tuning `viewer-ranked-sticky`
The first sample has the swarm sizes of every 40th title of `steady` (1,000 titles, 33,500 viewers; 180 s scored, seed 1). There `sowatch` costs 39.41% and `viewer-ranked` 59.11%.
The starting point costs 41.97%. It keeps 8 peers, asks for a list with every piece while it has no holder in its ISP, and buffers 60 s whenever it has one. Each row changes one thing.

| Parameter | Value | Cost | Change, points |
|---|---|---|---|
| A list with every piece | Never: every 20 s, or when no peer serves | 45.44% | +3.47 |
| | With fewer than 2 local holders | 41.31% | -0.66 |
| Deep buffer | Never | 43.43% | +1.46 |
| | Always, from any peer | 44.48% | +2.51 |
| | Only for 200 s after a local refusal | 42.11% | +0.14 |
| | Only with at most 2 local peers | 41.92% | -0.05; extra bytes fall from 2.7% to 1.1% |
| Retry busy local holders | For 700 ms | 41.20% | -0.77 |
| Use a distant peer | Only 1 s before the piece's turn | 41.87% | -0.10 |
| Peers kept | 3; 20 | 42.28%; 41.99% | +0.31; +0.02 |
| Peers known | 12, not all | 41.99% | +0.02 |
| Prefer the holder closest ahead | No | 42.68% | +0.71 |
| Keep local peers that hold only later pieces | No | 42.29% | +0.32 |

With every gain together, a list below 2 local holders cost 40.54%, and a list with every piece 40.37%. Tripling the lead's weight changed under 0.1. The last choices were made on `title-sample`, 180 s scored:

| Variant | Cost | Extra bytes | Lists a piece |
|---|---|---|---|
| `viewer-ranked` | 56.63% | 0.6% | 0.21 |
| Lists every 20 s | 40.47% | 0.9% | 0.23 |
| **A list with every piece below 3 local holders** | **34.81%** | 0.8% | 0.69 |
| A list with every piece | 34.80% | 0.8% | 1.09 |
| ... and 16 peers kept | 34.75% | 0.8% | 1.09 |
| ... and a buffer from any number of local peers | 34.72% | 2.8% | 1.37 |
| ... and no buffer | 35.48% | 0.4% | 1.03 |
| `sowatch` | 33.04% | 1.0% | 0.18 |

**The ratio is 0.95.** The expectation was 0.67, from a patch that kept 3 peers and changed nothing else; that variant costs 43.5% here. Most of the rest is the list rate. Fifty random members every 4 s
soon include every local holder of a small swarm, and a large swarm has so many that any list has one. It would have been easy to call that rate unfair, but the product also re-ranks a costly viewer at every heartbeat.
What the tracker's ranking buys on `steady` is 1.8 points, with a quarter of the lists, one entry in each against 50, and no refused attempt against 26%.

Not given to the baseline: NAT traversal and eviction by popularity, which the product lacks too; and knowledge of a peer's free slots before the attempt that starts the 4 s deadline.
Its kept peers' holdings cost no message.

## The bound
| Option | Verdict |
|---|---|
| A matching at each instant, with unlimited slots | No bound: a buffer or a copy outlives the holder |
| A flow over time with cache sizes and departures | Tighter, but far too large at 2M viewers |
| **Distinct (ISP, piece) pairs that must enter, or demand beyond the ISP's uplinks** | Holds for any policy, and takes one pass over the sessions |

On `title-sample` with 180 s scored it is 26.6% for the product's run, so from those caches no policy can reach half of the sticky baseline's cost. It is 27.8% for the baseline's run, because it starts from
each run's own caches and buffers. It lets a piece stay in an ISP forever, so it loosens as runs get longer.

## Review, by someone who did not write it
The question was whether 27.6% on `steady` is honest, where 39% had been estimated. **It is, within the workload's definition, and the baseline was not weakened.** The figures here are from a
sample of `homes` (20,000 viewers, 400 titles of 100 ranks each, seed 1, 240 s scored), on which the final baseline costs 26.8%, and 27.0% before the last tuning of its eviction.

| What it gets | Could a real viewer have it? | Without it |
|---|---|---|
| A list with every piece while it has under 3 local holders: 0.69 lists of 50 for each piece | Yes. The definition sets no rate. The tracker would send about 170 times our entries | 37.5% with a list every 20 s. This is the whole gap to the estimate |
| Lists of only those peers that its router can reach | Doubtful: the definition says "random live members". Viewers could get it from a plain tracker by announcing open peers in a second swarm | 29.3% |
| Its ISP's share of viewers, for eviction | Yes: a constant, and no decision of a tracker. The definition names only global popularity | 29.8% |
| Each title's true popularity, without noise | Nearly. The product must measure it | Not measured |
| Kept peers' holdings, one tracker round trip old, at no cost | Yes, and the definition grants it. A kept peer that crashes stays for 6 s, as in the product | |
| Lists of uploaders only | Yes: a viewer without slots need not announce | |
| No slot hold after a restart | Yes: it promises no slots | |
| A tracker that never fails or loses a datagram | No. It flatters the baseline in `peak`, by an amount that was not measured | |

Refusals are not free: each costs its round trips and starts the piece's 4 s. Unreachable, slow and corrupt peers are listed, and each viewer finds them out for itself.

### What it lacked
| Technique | Cost | Notes |
|---|---|---|
| Eviction by popularity | 31.0% to 26.8% | Below |
| Fetching out of order from a local peer, up to 600 s ahead, pausing 20 s after a refusal | 27.5% to 27.0% | Without the pause, 0.2 more: a refused early piece must then come from anywhere |
| A lead of 300 s in place of 60 s | 27.5% to 27.7% | Not adopted, for the same reason |
| Preferring peers with an open path; 6 paths and 1 spare in place of 12 and 2 | Within 0.15 | Adopted for the simulator's memory |

My first eviction rule copied the product's idea: value peaks at middling popularity. It raised the cost from 32% to between 39% and 53% (50,000 viewers), although it lowered the bound. A viewer that sees 50 random members of a hot swarm needs
many holders in it to find a local one, so copies that are redundant to a tracker are not redundant here. The gain came from a large bonus for the playing title, and a peak that moves with the ISP's size. Of about 50 settings, the
best five lie within 0.3 points.

## The bound on `homes`
It stayed true with kept caches, but was loose in two ways: a device that arrived in the last minute supplied the first, and routers were ignored. Supply now counts only from its arrival. Routers cannot tighten a bound that allows copies,
since one open peer can pass any piece on. A second bound therefore assumes that only a title's viewers fetch it, and follows the connections between them, failed pairs included.

| The sample, 12 minutes scored | Cost | Bound with copies | Without |
|---|---|---|---|
| `sowatch` | 25.1% | 12.7% | 16.2% |
| `viewer-ranked-sticky` | 25.7% | 13.3% | 16.6% |

Half of the baseline is 12.8%. **From the product's caches, no policy without copies can reach it.** Classifying each paid byte of an earlier run agrees: of 30.2 points, 22.5 had no reachable holder online in the ISP, 5.2 only busy ones,
1.5 an idle one, and 0.8 were in the first 15 s after a join or a seek. Titles of 10 Mbit/s had 13.3 of the 22.5, and viewers that reach only open peers 8.7.

Both start from the run's own caches, so they bound fetching and copying, not the eviction before the run. A device's second session within the scored time is taken with the cache that this policy left it; I estimate that error at 0.001 points.

## Definitions

Every `--policy` runs the production `PieceFetcher`. A baseline holds a slot only during a transfer, tries every listed holder up to three
times while the deadline allows, and asks for a new list when none has the piece. Its tracker lists only peers that can upload, and never
fails, so tracker faults do not affect it. Baselines run the product's NAT traversal through that tracker, whose lists omit the classes that the viewer
cannot reach. They keep 12 paths open, and remember 32 failed pairs.

| Policy | List |
|---|---|
| `viewer-ranked` | 50 random live members of the swarm, which the viewer ranks with the map; then the nearest servers |
| `viewer-ranked-sticky` | The same, but the viewer keeps its 8 best peers and learns their new pieces at no cost. With fewer than 3 holders in its ISP it asks for a list with every piece. It waits 0.7 s for a busy one, buffers 60 s from the last two, and fetches their later pieces early. It uses open peers last, and evicts by a title's popularity and its ISP's size |

`server_share_bound` is the mean, over snapshots 10 s apart, of the share of viewers that an exact maximum matching of next pieces to the
slots of honest, reachable holders leaves unmatched. Viewers that play from their own caches count as matched, as in `server_share`. It limits
a policy that gives each viewer a slot all the time. Viewers that share a slot in time can go below it.

`scarce_uplink_use_share` is the used part of the uplinks of peers that hold the next piece of a viewer on a server; idle capacity counts up to those viewers' bitrates. `totals.refusals_beside_idle_server`
counts `NO_SOURCE` refusals while a server with the title had had a free slot for 10 s.

`delivery_cost_bound` holds for any policy that starts scoring with the run's caches and is never late, even one that copies pieces, never evicts and knows the future.
Each ISP pays once for every played piece that none of its uploaders brought in time, or for its demand beyond their uplinks if that is more. A piece that no
uploader brought anywhere costs once more, unless an ISP that needs it has its server. In `delivery_cost_bound_without_copies`, only a title's viewers fetch it, so a
viewer also pays when it can connect to none of the holders. Both fall as a run gets longer.

`extra_byte_share` counts failed copies, and pieces that are unplayed at a seek or a departure. `map_cost_per_byte` is the map cost of all bytes received, over both hops for the `relayed_share`. All are over bytes played. A relayed transfer takes a slot, the uplink and the downlink of its relay.

## At the product's list rate
A throwaway patch removed the baseline's extra lists, which leaves one every 20 s and those for a piece without a source. Its eviction was tuned again on 20,000 viewers (seed 11, 60 s scored):

| Viewers in the ISP at the peak of the value | Other change | Cost |
|---|---|---|
| 0.9, as before | | 41.6% |
| **3** | | **39.8%** |
| 10 | | 40.8% |
| 3 | Twice the bonus for the playing title; half the slope for hot titles | 41.3%; 41.5% |
| 10 | Half the bonus, and a third of the slope | 43.4% |

On `homes-sample` with splits (seed 601, 120 s scored) it then costs 36.9%, against 27.7% unrestricted and 19.9% for the product.
