# Slot time for a lease that is too small, and retention by bitrate

## Problem
After [slot prices](slot-prices.md), `homes-quarter` cost 17.4 to 18.4% against a target of 18%, so whether it was met depended on the seed.

## Where the points were
The throwaway census of that entry was repeated on `homes-sample` with splits, 6 earlier sessions, a warm-up of 70 s and 40 s scored. All figures are `sim`, seed 11, one run each.
Four builds without a change in ranking gave 18.07 to 18.10. Changes that should not matter move it by up to 0.06, so a gain under 0.1 is not proved.

| Best holder online in the viewer's ISP | Points |
|---|---|
| None, or a faulty one | 14.42 |
| The viewer has a lease on it, which carries too few pieces; mostly titles of 10 Mbit/s | 1.17 |
| Free, but not chosen; two thirds need a relay | 0.56 |
| Busy | 0.36 |
| Dormant, waking or not indexed | 0.30 |
| Avoided, mostly after two failed relays | 0.19 |
| Idle, with its budget in another shard | 0.18 |
| First pieces and rescues, whoever holds them | 0.91 |

Traces of the second row showed the holder's idle time in another shard, and a demand weight of 1 from the viewer's. A title remembers only its last 8 viewers in shortage, of all ISPs, and a title
with 90 viewers has dozens. A relay holds none of the title's pieces, so it never got a weight at all.

## Options
A list with a near and a costly source now marks the near source and its relay for 22 s. That is one write for each, and the mark spares their exchanges the search of the shortages.

| Change, each by itself | Cost | Kept |
|---|---|---|
| None | 18.10 | |
| **The mark, with the weight of a shortage, 64** | 17.77 | Yes |
| 64 shortages for each title, in place of 8 | 17.84; with the mark 17.69 | No: each source's exchange scans them. 32 added 0.05 to the final set |
| **A lead term of 0.15 in place of 0.3** | 17.99, and 2% fewer datagrams | Yes |
| **Retention: a factor of 0.45 for each other copy, and 0.62 if the title needs several slots**; tried as 0.42, 0.45 and 0.6 for the three bitrates | 17.97 | Yes |
| **A source is avoided after three failed relays in place of two**; tried as four, with a search of 24 relays | 18.03 | Yes |
| A price of 0.15 for an open peer; of 0.6, and 0.4 more for a distant one | 18.05; 18.19 | No |
| A load of 70 over its slots from a peer with cached titles, in place of 40 | 18.04 | No |
| A price of 0.1 for a partial window, in place of 0.2 | 18.13 | No |
| A distant relay at 1.0 in place of 1.3, and a needed distant peer at 0.7 | 18.15 | No |
| Viewers that reach only open peers prefer a server in their ISP, and get no distant relay | 18.41, with 3.4% from servers | No |
| A near lead of 24 s, earlier wakes, and deep buffers from contended peers | 18.21, with 0.35 more extra bytes | No |
| Peers with one slot value titles of 10 Mbit/s at half | 18.25 | No |
| No retention values during the run, in case a young leader's are poor | 18.14 | No |

| On top of the mark and 32 or 64 shortages | Change | Kept |
|---|---|---|
| **A weight of 256 for the mark**, which outbids a shortage in the peer's primary shard | -0.15 | Yes |
| Retention by bitrate, as 0.42, 0.47 and 0.62 | -0.20 | As above |
| One factor of 0.47 for all titles; 0.55, and 0.7 for 10 Mbit/s | +0.20; -0.05 | No |
| A server price of 1.2 inside the viewer's ISP | -0.14, for 2.7% from servers in place of 1.9% | No: half as many server bytes again |
| A weight of 32 or 64 for all relays of an ISP that lacks one | -0.01; -0.08 | No |
| A near relay at 0.25 in place of 0.4; a lead term of 0.05 | -0.08 each | No |
| A needed distant peer at 1.2; a price of 0.15 for a needed near one, with 256 shortages | +0.10; +0.13 | No |

**Wrong guesses.** That the earlier rejection of a lower retention factor held for all titles: only those that need several slots want the spare copies. That open peers should be dearer, since relays are scarce.
One round of seven runs was discarded: the throwaway mark's default time was -1, and a simulated leader's clock can be negative.

## Result
| Sample | Before | After | Servers | Extra bytes | Datagrams a viewer and second |
|---|---|---|---|---|---|
| Seed 11, tuned on | 18.10 | 17.50 | 1.80 to 1.77 | 1.43 to 1.50 | 0.167 to 0.163 |
| Seed 12, not tuned on | 19.92 | 19.00 | 1.95 to 1.87 | 1.38 to 1.43 | 0.172 to 0.167 |

Elsewhere the changes do little. With the throwaway switches and 60 s scored, 50,000 viewers of `steady` cost 25.19 before and 25.22 after, and the random workloads 24, 27, 40 and 56 changed by -1.0, +0.3, +0.3 and -0.7.

## A replaced check
`ClientFaultTest` required fewer than 10 direct pieces in the last 30 s of one run, with 5% of the datagrams lost. Its case `change_viewer_addresses` went from 8 to 15.
A trace showed about seven viewers, mostly in their first pieces, 90 s after the fault. Direct pieces from second 60 to 150, summed over seeds 1 to 20, were 162 before and 184 after with the fault, and 158 and 149 without it;
single runs without the fault had 0 to 7 in the last 30 s. So the count of one run is mostly chance. The limit of 10 now applies to the mean of seeds 1 to 3, and the test's checks of violations and of the peers' share to each of them.

## `homes-quarter`
Seeds 701 to 703 were chosen beforehand, and each was run once to its end, with 180 s scored: **16.38%, 17.99% and 17.18%**. The target is met, on one seed by 0.01.
The seeds differ by more than the change gains, and none of 601 to 603 was repeated. The cost is now 0.31 to 0.33 above the bound without copies, and was 0.55 to 0.80, so the gain at this size is probably
0.3 to 0.5, less than on the sample. On `homes-sample` with its 20 earlier sessions and splits (seed 601, 120 s scored) it is 0.75: from 19.89 to 19.14.

## What it costs a tracker
`ShardBenchmark` replayed shard 0 of 20,000 viewers without splits, alternately, on a busy machine; the builds also differ by unrelated commits. There were 1,403 exchanges a second before and 1,377 after,
at 9.6, 9.8 and 9.7 µs before and 9.7, 10.4 and 9.9 µs after. At the medians, the time for each viewer is the same within 0.5%.

## Figures that were not measured again
- `viewer-ranked-sticky` cost 27.5%, 26.8% and 26.8% on seeds 601 to 603 of `homes-quarter`. Its runs on 701 to 703 were started, and stopped for lack of processor time. Its runs on `homes-sample` are also from before this change, which does not touch it.
- Before relays, `steady` cost 26.1% at 2M viewers, with 4.2% from servers and a bound of 21.9% (seed 201, 180 s scored).
- In `flash-crowd --scale 0.1 --duration 240`, servers then sent 11% of the new title's bytes, against a target of 20%. [Release 0.1's figures](release-results.md#delivery-cost-of-the-other-scenarios) have the other scenarios.
