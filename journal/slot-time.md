# Selling slot time

## Problem
A lease held a whole slot for its whole time. A 4 Mbit/s viewer used 40% of a 10 Mbit/s slot, a 1 Mbit/s viewer 10%, and a viewer on a fast server less. [Taking turns](turn-taking.md) by
60 s buffers recovered some of that and wasted 7.4% of the bytes on `mixed-bitrates`, which cost 102% against the sticky baseline's 92%. `server-shortage` refused 87% of lists.

## Options
| Option | Verdict |
|---|---|
| Sell shares of a slot, and let the source queue requests | Not built. It uses the uplink as well as the baselines do, because it is what they do: every holder of a share may use the slot at any instant, so promise 2 would say nothing |
| Name spare sources that serve only when idle | Not built, for the same reason: every source in a list is an assignment |
| Slower slots | A piece must arrive in 4 s, so a slot cannot go below 4 Mbit/s |
| A calendar: each list books the next 30 s, piece by piece | Not built. Every renewal would be logged, or a new leader would have to charge whole slots; and a shard could not lend part of a slot to another |
| **A periodic window on the source's clock** | Chosen. It is logged once, and the old protocol holds for each cell of the frame by itself |

The viewer's clock decides nothing. Its error may be 1.2 s after a lease at the permitted drift, which is most of a piece, so the source enforces the window and the viewer only estimates it.
That estimate comes from the ticket's expiry, and is always late by the delays of the offer and the reply: the safe side for a window's start. A guard of one tracker round trip and 40 ms covers its end.

A window that opens at once needs no buffer, since the deadline runs from the first attempt. A later one needs a **bridge**: a second lease, dropped at the next heartbeat, for the pieces before it.
A lease can be narrowed by a renewal, but stays charged until the wider ticket has expired, because the reply may be lost and no exchange says which ticket the viewer has.

## Numbers
`sim`, seed 1, delivery cost and (server share). `title-sample` and `long-tail --scale 0.03` are scored for 180 s. Early fetching is off, but costly sources have their short lead.

| | `title-sample` | `mixed-bitrates` | `long-tail` | `homes-sample` |
|---|---|---|---|---|
| Turn-taking | 33.05 (4.81) | 102.2 (40.8) | 89.3 (37.1) | |
| Whole slots, no turns | | | | 34.7 (8.6), with early fetching |
| **Frames of 8 s** | 32.54 (4.64) | 96.5 (43.4) | 88.3 (36.6) | 29.7 (5.2) |
| Frames of 16 s | 32.96 (4.79) | 97.2 (43.2) | | |
| `viewer-ranked-sticky`, which holds no leases and gains nothing | 34.87 (5.04) | 92.2 (37.8) | 88.5 (37.2) | 30.5 (4.7) |

The `homes-sample` column is from before guided retention. A longer frame packs better and buffers more, and the waste wins: 2.6% against 1.3% extra bytes on `mixed-bitrates`.

Each change by itself, on `mixed-bitrates` with 7,000 viewers, 1,200 titles and one shard, where the baseline costs 97.6 (40.2):

| Variant | Cost (servers) |
|---|---|
| The first version | 99.4 (43.0) |
| **A peer gets a longer lead than a server in the same list**, so that it is used fully first | 98.9 (41.8) |
| ... with whole slots | 107.2 (55.4) |
| ... without claims | 101.1 (42.1) |
| ... with frames of 10.6 s; of 16 s | 99.7 (41.9); 99.9 (42.2) |
| ... without prices for a partial or late window; without the price of a last slot | 99.0 (41.9); 98.8 (41.8) |

Claims stay: with 0.34 slots a viewer they are worth 15 points (71.9 against 87.0), since they move distant viewers off the peers that near ones need. Turn-taking and the recall of slots are gone.

## Scarce slots: the target is missed
Where slots are scarce, the sticky baseline still wins. It refuses a request only while a slot is really busy, and uses 89 to 99% of the uplinks that could serve a viewer on a server (`scarce_uplink_use_share`).
On workload 14 of `tools/compare-random-workloads` (3-minute views), I summed the capacity of every ended peer lease by how it ended. Viewers had used about half of it:

| Loss | Share of the leased capacity |
|---|---|
| Viewers that left without notice, whose leases last up to 32 s more | 8% |
| The time between a lease's last piece and its release: replaced, claimed, or beyond its source's range | About 16% |
| Whole pieces in each frame: 1.4 Mbit/s needs 0.7 and reserves 1. Also setups and guards | Most of the rest |

Even with perfect turnover, four pieces of 2 MB fill only 80% of an 8 s frame at 10 Mbit/s. None of this can go while a lease excludes every other viewer from its window.

| Change, each by itself | Workload 14: cost (servers); use | Elsewhere | Kept |
|---|---|---|---|
| None | 98.3 (53.2); 76% | | |
| **An uploader with *n* slots reports its uplink over *n*/2 + 1** | 91.2 (45.3); 86% | Workload 13: 100.7 to 96.5. `homes-sample`: 24.47 to 24.42. Only peers with 3 or 8 slots, all busy: 101.1 to 100.5 | Yes |
| ... over 1 + (*n* - 1)/4 | 93.0 (47.0); 83% | With 0.34 slots a viewer, mostly single: 72.8 to 80.2, by cut transfers | No |
| ... and no new lease while a peer's uplink is 85% used | 91.6 (45.9); 85% | No gain anywhere | No |
| A switch margin of 0.4 | 98.0 (53.1); 76% | | No |
| A contended peer sends whole pieces only, and a server the fraction | -1.2 points | Workload 4: +5 points | No (commit "wip scarce", removed by "Remove the server remainder, ...") |
| No early fetching from a peer that a viewer on a server could use | +0.7 points | 1.5 points fewer extra bytes | Yes |
| `viewer-ranked-sticky` | 84.6 (39.6); 93% | Workload 13: 55.2 (12.6) | |

The divisor first lived in the shard, for every peer. A source whose uploads really get only the slot rate then had its windows cut, so only a source that knows its uplink applies it.

Not built, for lack of time: windows in every second frame, which would halve the rounding; and selling a slot's last 0.75 s for the start of a piece that a server finishes, worth about 6 points of use.

## Servers
In `server-shortage` at scale 0.01, refusals fell from 87% to 62% of list requests, and direct pieces from 44% to 30%. Its cost rose from 113.0% to 115.2%, with a first piece that now comes from a server.
A server's slot carries 8 to 11 viewers, and demand exceeds that: a window of 0.5 to 1.3 s is half setup and guard, and direct requests fill those parts.
12% of the refusals came while a server with the title had had a free slot for 10 s. All of those fell in the 20 s after the slots were cut, when the shards may grant nothing until the excess leases are released.

## Tracker CPU
`ListBenchmark`, 1,000 holders with free slots, on a busy machine: 3.3 ± 1.5 µs for a list with windows and 3.2 ± 1.2 µs with whole slots. Lists for each piece rose from 0.18 to 0.19 on `title-sample`, and from 0.24 to 0.31 on `mixed-bitrates`.

## Wrong guesses
- **That a lease's record could be written again.** The standby assumed that it never is, and charged the lease twice under one id. A leader released one copy and renewed the other without a record,
  and the next leader gave its slot away: `slots` violations in 3 of 2,100 fault schedules.
- **That two leases may always overlap.** A new viewer on a slow downlink fetched two pieces at once: 0.020% of pieces were late, against 0.008% once overlap waits for a measurement (8,400 viewers; 0.003% at the size of `slow-downlinks`).
- **That a margin could absorb clock drift.** With clocks 3.8% apart, 2.2% of attempts came before their window. Margins of up to 600 ms then made windows open later than the tracker believed,
  and 0.59% of pieces went to the direct path, against 0.12%. A viewer that sees its datings move by over 160 ms now asks for whole slots, which gives 0.25%. Real clocks differ by 0.01%.
- **That a refusal at the start of a window means "too early".** A server's window can be 375 ms long, and had closed during the handshake. Each such case put the viewer on whole slots for 100 pieces, and in a shortage there are none.
- **That a window could start at the next cell.** It delayed every first byte by 62 ms on average. One that the viewer is waiting for now includes the current cell.
