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

## Wrong guesses
- **That a margin could absorb clock drift.** With clocks 3.8% apart, 2.2% of attempts came before their window. Margins of up to 600 ms then made windows open later than the tracker believed,
  and 0.59% of pieces went to the direct path, against 0.12%. A viewer that sees its datings move by over 160 ms now asks for whole slots, which gives 0.25%. Real clocks differ by 0.01%.
- **That a refusal at the start of a window means "too early".** A server's window can be 375 ms long, and had closed during the handshake. Each such case put the viewer on whole slots for 100 pieces, and in a shortage there are none.
- **That a window could start at the next cell.** It delayed every first byte by 62 ms on average. One that the viewer is waiting for now includes the current cell.
