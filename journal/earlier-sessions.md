# Returning devices, and the sessions before a run

## Problem
In `homes`, 8M devices keep their caches, and each cache must be what 20 earlier sessions leave under the policy's own eviction rule. That is 33 hours and 60 billion pieces.
The simulator would need weeks.

## Devices
A device's profile, router and id are functions of the seed and its index, so an offline device costs 12 bytes until it has had a session in the run. An arrival takes a random
offline device. A device stays unavailable until its session's planned end, even after a crash, so every policy sees the same arrivals. A returning device is a restart to the SDK,
and so offers no slot for its first 46 s.

## The coarse models
| Rule | Model |
|---|---|
| Oldest first; the baseline's popularity | Devices are independent, so each is computed when it first starts, a run of pieces at a time |
| Guided | All 5M uploaders together, in steps of 5 minutes and blocks of 32 pieces, with the product's value function. It knows the copies that are online at that time, and a 6-hour average of the demand so far |

A mean-field model of the guided rule was not built: it would lose the feedback between copies, which is what the rule is for.

| Change to the guided model | Effect | Verdict |
|---|---|---|
| One task for each ISP, with exact counts | The largest ISP is a quarter of the work | Replaced |
| Groups of 20,000 devices, with counts as of the previous step | 330 s and 2.4 GB at 2M viewers on 8 cores. A real value is minutes old too | Kept |
| One flat array of counts in place of one for each title | 16.5 s for each session of all devices, against 15.6 | Dropped. I had blamed the array headers; the profile is flat |
| Steps of 20 minutes before the last four sessions | A third faster, but 27.1% of pieces without a copy in the ISP, against 26.6% | Dropped: the workload allows 1 point in all |

Caches settle quickly: at 2M viewers that share is 21.3% after 4 sessions and 20.8% after 20.

## Validation
Two hours of production code from the coarse caches, on 20,000 viewers (400 titles of 100 ranks each, seed 1). If the model were wrong, the cost would drift as real evictions replace its own.
The figures are `server_share + cross_isp_share` of received bytes, in percent, for each 12 minutes.

| Rule | 12-minute periods | Last minus first |
|---|---|---|
| Guided, as first built | 32.5, 32.1, 31.6, 32.3, 32.4, 32.8, 32.2, 32.5, 32.5, 32.1 | -0.4 |
| Guided, with lease windows and the final tuning of its values | 27.4, 26.9, 26.2, 26.8, 26.9, 26.9, 26.5, 26.5, 27.0, 26.5 | -0.9 |
| The baseline's popularity | 27.9, 27.6, 27.4, 27.6, 27.8, 27.6, 27.3, 27.5, 27.8, 27.5 | -0.4 |

The first period also holds the end of the settling of leases, after a warm-up of 60 s. Two hours are only 1.2 sessions for each device, so this shows an error in the rule, but only part of one in the equilibrium.

## Title samples
`title-sample` keeps every tenth title, and so omits the nine hottest, which have a quarter of the views. That does not matter while caches start empty. With kept caches it does: hot titles are what
oldest-first wastes its space on. `ranks_per_title` merges consecutive ranks instead, which keeps both the swarm sizes and each popularity's share of views. The first title of `homes-sample` then has a third of the views, so
a sample's bitrate classes are apportioned by views, not drawn.

Samples are for comparisons, not for levels. On seed 1, the guided model leaves 20.8% of pieces without a copy in the ISP at full size, 26.6% with 20 ranks a title and 28.6% with 100.
I did not separate the causes; the hottest titles' lengths and bitrates, which the seed draws, are the likely ones.

## With real trackers
`cluster` mode runs the same devices; every host computes the guided model before the start. Delivery cost in percent, on 3 trackers beside the generator on 8 cores, 60 s scored, one run each:

| Workload | `sim` | `cluster` |
|---|---|---|
| The 20,000-viewer sample, one shard | 23.4 | 23.3 |
| 12 shards, no title split | 25.6 | Not supported |
| 12 shards; `sim` splits the first title in 8 | 27.4 | 34.8 at an earlier commit; 34.0 in a void run |
| The same without devices, 90 s scored | 42.2 | 45.0 |
| 12,000 viewers on 800 titles, 12 shards; `sim` splits the first title in 2 | 56.8 | 58.9 |

**The modes agree on one shard, and not on twelve.** A commit delay of 60 ms changes nothing in `sim`. The gap grows with the splitting, which the fast start of a run provokes, so the real controller may split differently; I did not confirm that.
