# Random workloads

## Problem
Everything had been tuned on the reference workload, and the product had lost to a baseline on the first other one that was tried.

## The draw
`tools/compare-random-workloads` draws three bitrates (1 to 20 Mbit/s), slots a viewer (0.3 to 3), views (2 to 60 minutes) and caches (100 to 5,000 pieces) log-uniformly, Zipf from 0.6 to 1.2, and the four kinds of router uniformly over all mixes.
Half of the workloads have returning devices. The viewer count keeps the total bitrate near 30 Gbit/s, so that 120 runs take 7 minutes on 16 cores. Swarms are therefore thin, and most costs are far above the reference workload's.

## Result
**The product meets the target on none of seeds 1 to 20** (180 s scored, at f67d7d72). Each cell is the delivery cost; the server share, in percent. `random` and `servers-only` never had the lowest cost.

| Seed | Slots | Views, min | Devices | `sowatch` | `viewer-ranked-sticky` | `viewer-ranked` | `nearest` |
|---|---|---|---|---|---|---|---|
| 1 | 1.8 | 1 x 27 | 0 | 130.0; 86.1 | 128.7; 84.5 | 130.5; 84.8 | 130.4; 84.9 |
| 2 | 0.6 | 2 x 9 | 0 | 132.0; 86.9 | 132.0; 84.4 | 133.3; 84.7 | 133.3; 84.7 |
| 3 | 2.1 | 3 x 34 | 0 | 75.3; 21.2 | 73.0; 19.3 | 76.4; 19.7 | 75.3; 19.7 |
| 4 | 1.9 | 1 x 4 | 0 | 97.6; 60.9 | 94.5; 55.3 | 104.5; 56.8 | 97.5; 56.0 |
| 5 | 0.9 | 2 x 10 | 0 | 126.7; 62.3 | 123.9; 56.7 | 127.1; 57.0 | 127.0; 57.1 |
| 6 | 1.7 | 2 x 24 | 0 | 118.7; 67.3 | 117.3; 64.7 | 120.7; 65.2 | 119.8; 65.1 |
| 7 | 1.0 | 2 x 8 | 0 | 146.6; 94.1 | 145.2; 92.2 | 145.5; 92.3 | 145.5; 92.3 |
| 8 | 0.5 | 2 x 4 | 0 | 119.1; 72.6 | 115.4; 66.9 | 120.1; 67.9 | 118.2; 67.3 |
| 9 | 0.4 | 3 x 22 | 0 | 64.8; 23.6 | 59.3; 21.1 | 75.1; 20.7 | 63.6; 20.0 |
| 10 | 0.4 | 2 x 59 | 0 | 122.4; 73.3 | 121.3; 71.3 | 123.4; 71.0 | 123.2; 71.0 |
| 11 | 1.0 | 3 x 3 | 0 | 151.6; 94.3 | 148.1; 90.6 | 149.1; 91.0 | 149.1; 91.0 |
| 12 | 1.9 | 3 x 3 | 2 | 101.1; 44.6 | 83.5; 35.3 | 95.4; 36.5 | 85.7; 35.0 |
| 13 | 0.5 | 2 x 5 | 4 | 98.1; 39.6 | 55.0; 12.6 | 75.2; 14.3 | 57.7; 10.0 |
| 14 | 1.4 | 1 x 3 | 0 | 98.0; 52.8 | 84.8; 39.7 | 100.1; 42.5 | 91.2; 40.4 |
| 15 | 1.4 | 1 x 22 | 2 | 116.1; 83.6 | 117.0; 81.7 | 118.6; 81.8 | 117.8; 81.8 |
| 16 | 1.3 | 3 x 25 | 0 | 113.4; 54.1 | 111.8; 52.4 | 114.0; 52.6 | 113.2; 52.6 |
| 17 | 0.4 | 1 x 11 | 0 | 136.2; 93.8 | 136.0; 91.9 | 136.7; 92.1 | 136.6; 92.1 |
| 18 | 0.9 | 3 x 20 | 0 | 85.5; 35.1 | 83.0; 32.6 | 91.5; 32.8 | 86.4; 32.8 |
| 19 | 0.4 | 3 x 3 | 4 | 141.8; 79.4 | 126.9; 63.8 | 129.4; 62.9 | 128.9; 63.0 |
| 20 | 2.2 | 2 x 3 | 2 | 83.1; 39.9 | 74.9; 32.1 | 88.9; 33.7 | 78.3; 33.2 |

The median loss to the sticky baseline is 2.7 points. The five above 8 points all have views of 5 minutes or less, and four of them have returning devices.

## Seed 13, taken apart
An earlier commit, 60 s scored. The baseline uses 90% of the scarce uplinks, at the price of 72% refused attempts; the product uses 61%.

| Change | `sowatch` | Sticky |
|---|---|---|
| None | 101.2 | 55.0 (180 s scored) |
| One shard | 93.8 | |
| No devices | 112.0 | 100.5 |
| Views of 40 minutes | 84.0 | 56.0 |
| ... and no slot hold after a restart | 83.9 | |
| ... and oldest-first starting caches | 76.4 | |
| ... and copies discounted by their demand in the retention value | 80.2 | |

I had expected the restart hold and dormancy to explain it. They do not: most of the gap remains within one shard. Discounting copies made a sample of `homes` 0.7 to 8 points worse, and was not kept.
An untested guess: two of this workload's bitrates are 7.8 Mbit/s, just under the slot rate, and a baseline viewer gets a peer's whole uplink where a lease counts on 8 Mbit/s.

## Second round
With relays and [slot prices](slot-prices.md). Only the sticky baseline was run, since no other had the lowest cost above. Seeds 21 to 40 were for tuning: the median difference was -0.2 points, and the worst +15.8.

| Change, each by itself; 60 s scored | Gain, in points, by seed | Kept |
|---|---|---|
| A server with idle slots gives whole ones, so that its viewer does not fetch a frame early | 23: 0.3; 36: 0.2; 37: 1.2 | Yes |
| A lead of 2 s in place of 4 s for a viewer with several slots | 23: 2.5; 37: 0.4 | Yes |
| No longer lead for an uploader on a server | 23: 0.1; 37: 0.4 | No: close followers then stay on servers |
| 12 dormant and 8 awake links, in place of 8 and 4 | 24: 2.8; 25: 0.1 | No: over one datagram in 30 s |
| Seven times the budget for hints | 24: 2.4; 25: 2.1 | No: the gate limits it |
| Two wakes at once; a wake before a distant range ends; a shorter wait for a lease | Within 0.4 | No |
| One shard | 24: 10.9; 25: 6.2; 28: 3.6 | |

**On seeds 41 to 60, not used for tuning, the product is cheaper in 13, and by 0.55 points at the median.** Its server share is 0.85 points higher at the median. The differences in cost, in order:
-11.8, -6.7, -5.6, -5.5, -4.4, -4.0, -3.1, -3.0, -2.2, -0.7, -0.4, -0.3, -0.1, 0.0, 0.3, 0.9, 1.6, 4.3, 6.4, 6.5.

The three worst have at most half a slot for each viewer, and views of 4 minutes or less. A census of 60 s gives, in points:

| Seed | Loss | From servers while a peer holds the piece: product; baseline | A near holder is leased but idle | It is dormant, waking, or has its budget in another shard |
|---|---|---|---|---|
| 42 | 4.3 | 22.8; 14.9 | 6.5 | 0 |
| 48 | 6.5 | 26.1; 19.2 | 6.5 | 1.4 |
| 56 | 6.4 | 28.6; 20.4 | 0.5 | 8.1 |

In 42 and 48 the idle leases are the size of the loss. The baseline fills that time by trying busy peers, which the slot promise forbids. Part of it is the rounding to whole pieces in a frame, which the promise does not require.
In 56 the cause is the handover between shards, as in the tuning seeds 24 and 25. **The promise does not require that, and it is not fixed.** The causes of the losses on tuning seeds 27 (6.7) and 40 (7.7) were not measured; both have returning devices and views of 3 minutes.

## Third round
The product was run again on seeds 41 to 60 after [the last change of ranking](slot-shortfalls.md), against the baseline's runs of the second round. Seed 56 had been among that change's checks.
It is cheaper in 14, and by 0.6 points at the median; its server share is 0.6 higher. The differences in cost, in order:
-12.8, -6.8, -5.8, -5.6, -5.2, -4.5, -4.1, -3.0, -2.3, -0.7, -0.5, -0.4, -0.3, -0.2, 0.9, 1.0, 2.2, 4.2, 5.4, 6.2.

**Two losses stay above 5 points.** Each was run once more without the part that the slot promise does not require:

| Seed | Loss | Change | Loss then |
|---|---|---|---|
| 48 | 5.4 | Bitrates of 2, 6 and 8 Mbit/s for both policies, which are whole pieces in a frame | 4.7 |
| 56 | 6.2 | One shard | 3.0 |

So rounding is a small part of seed 48's loss. The census above puts the rest in leases that are idle, which the baseline fills by trying busy peers and the promise forbids; a run without the promise was not made to confirm it.
Half of seed 56's loss is the handover between shards, which the promise does not require. It is not fixed.
