# Cached titles without a heartbeat each

## Problem
On `homes` a device holds ranges of about six titles, in as many shards. Each shard cost a heartbeat and a share of its one to three slots, so it used only three: 0.41 exchanges a second for
each viewer, against 0.23 on `steady`. No list may name a peer 20 s after its last message, and its NAT admits only a tracker that it has just contacted.

## Options
Only the last was built. The others' figures are estimates, for 2.5 other shards and a change of position every 11 minutes.

| Option | Exchanges a second for each viewer | Why not |
|---|---|---|
| Poll each shard every 30 s, and learn of coming viewers | 0.055 | Grows with the titles; a join or a seek waits 15 s |
| Keep each NAT mapping open, so that the shard can wake the peer | 0.065 | The same load |
| Send the viewer to the holder's shard | 0 | That shard knows no other source, and the viewer needs two links |
| **Wake through the shard that gets the heartbeats** | 0.007, and about five for each wake | |

## Design
The peer registers with a budget of 0, names its wake shard, and returns within 270 s, before its holdings expire. It is in no list. For a viewer that lacks a near source, or will within 24 s, the shard takes
the best dormant holder out of a separate index. Trackers batch such requests every 250 ms to all replicas of the wake shard, whose next acknowledgement passes them on. The link is then an ordinary one until its shard's demand
weight is 0. The budget rules did not change, so neither did their model. A lost request costs a few pieces from further away.

- A peer has at most 8 dormant links and 4 awake ones, whatever it caches.
- A new leader would not hear a dormant peer for minutes, so its address, class and wake shard are logged, in a new kind of record, and loaded 1,000 a tick.
- A dormant link backs off from a silent shard for up to 210 s, and registers only once the primary link is acknowledged. Neither a shed join nor an outage multiplies the load.

## Results
Seed 1, starting caches oldest first, every peer reachable, before lease windows. This includes the retention values of 5 minutes, which changed little.

| | Cost before | After | Exchanges a second for each viewer before | After |
|---|---|---|---|---|
| `homes-sample`, 240 s | 24.2% | 22.8% | 0.406 | 0.261 |
| `title-sample`, 180 s | 33.1% | 33.0% | | |

With NAT and guided caches, a third of all pieces come through a woken link, and those links' heartbeats are most of the remaining excess over `steady`.

| Further change | Result | Kept |
|---|---|---|
| Rank a woken peer 0.2 behind a playing one | 3 points fewer pieces through woken links; the same cost and exchanges | No |
| Register no title whose values are below 128, in place of 96 | 0.1 to 0.2 points dearer | Yes, for the trackers' memory |
| 8 awake links for 2, on a workload with half a slot for each viewer | 1 point of 100 | 4 |
| A busy peer keeps a request for 90 s, and the shard asks up to three times | There, with 4 awake links: 100.2% to 97.1% | Yes |

**Wrong guess: that a peer which does not answer has left.** When slots were scarce, 10% of pieces had a holder that was only busy, and that its shard had given up until the next renewal.
With one shard, and so without dormancy, that workload costs 91%.

A woken link's weight was at first 64, so a shortage in the primary shard could take its idle slots back. It now outweighs every other; that gain was not measured.

The dormant index and the searches took 8% of the samples inside `Shard` in [that profile](retention.md#gain). On three real trackers with 8,000 viewers, 2,250 of 2,255 requests reached the wake shard, and 89% were answered, as in `sim`.

## Not built
A woken peer whose slots are all leased does not recall one. On `homes-sample` that is the case for 0.2% of pieces.
