# Protecting the 4 s deadline at the viewer

## Problem
A slot promises 8 Mbit/s, so a 2 MB piece takes 2 s of the 4. The clock starts at the first attempt, so a buffer does not excuse a
slow transfer. Of the uploaders in the reference workload, 2% accept no connection, 3% are sometimes slow, and half leave without notice.

## The time budget
| Time | Event |
|---|---|
| 0.7 s | First verdict, on the rate since 0.45 s (bytes-mode.md). No byte, or a projected finish past the deadline: ask for a repair. The slow transfer continues meanwhile |
| 0.8 s | Second source, a peer, resumes by byte range |
| 1.5 s | If that fails too, the request is urgent, and the tracker gives a server |
| 3.7 s | Finished, even at the slot rate |

A corrupt piece is found only when it is complete, so its refetch is urgent at once.

## Options
- **A no-progress timeout** never fires for a peer that trickles. The projected finish time covers both.
- **A check every 250 ms** costs eight timer events a piece. Checking at the last moment at which another slot could still fetch the
  remainder needs one or two, and is as safe.
- **Standby sources in each list** would save one round trip of the 1.3 s of slack, but every standby is an assignment: supply is 1.5
  slots a viewer, so one standby each cannot even be provided by peers. Built and measured later (commit d441dfb, removed by d98961f), on the
  [title sample](turn-taking.md#a-faster-experiment): the delivery cost rose from 33.4% to 41.4%, because standbys held the slots of near peers. Neither run had a late
  piece, and the p99.9 of a fetch fell from 2,383 to 2,335 ms.
- **Blaming every slow transfer** lets one viewer on a bad link accuse every peer. After two slow sources in a row, a viewer compares
  with what it has observed instead of with the slot rate.

## The connect timeout
A first byte takes two round trips, so a fixed 700 ms made every new source unreachable above 350 ms. Such a piece arrived only after 8 s, when
the timeout was quadrupled. The timeout is now the longest of:

- 700 ms.
- Two round trips and 300 ms. The round trip is the larger of the trackers' (a minimum that rises by 10 ms a reply, because samples include
  retransmissions and commits) and the one that the slowest recent first byte implies. The latter counts for at most 0.5 s, because a paused source also sends late.
- A share of the time that the deadline leaves: half for a peer, two thirds for a server. With 2 MB pieces that is 725 and 966 ms.
- 2.8 s for every seventh silent source in a row, in case all sources are distant and the trackers are not.

Late pieces in `sim`, over 240 s, one seed each. The first two rows are at scale 0.02 (2.4M pieces), the others at 0.003 (350,000).

| Scenario | Fixed | A server gets all the spare time | Two thirds (chosen) |
|---|---|---|---|
| `steady` | 0 | 0 | 0 |
| `server-outage` | 0 | 14 | 0 |
| Every round trip is 400 to 460 ms | 26,047 | 32 | 32 |
| Only other ISPs are 400 ms away | 73,793 | 168 | 171 |

The delivery cost of `steady` stayed at 0.722, and that of `server-outage` went from 0.762 to 0.765. A unit test with TCP's slow start then showed a second fixed
value: checks 250 ms apart see no growth within one long round trip, and took the source for slow. They are now a round trip apart,
which made the last two rows 39 and 173. Both miss the gate of 0.01%: 2 s of transfer and 0.8 s of handshake leave no time for a failure.

### Servers' round trip, apart from peers'
That explanation was wrong where only some paths are long. Nearly all of those late pieces had been cancelled while connecting: near peers erased the learned round trip, or the viewer had never used a
server, so a rescue gave each distant server 700 ms for a first byte that takes 800. Late pieces of about 356,000, seed 1:

| Change, each on top of the last | Other ISPs 400 ms away | All sources 400 to 460 ms away, trackers 30 ms |
|---|---|---|
| None | 166 | 654 |
| Only servers' transfers update the servers' round trip | 136 | |
| It is 330 ms until measured, for the connect timeout and the verdict on speed | 57 | |
| For the connect timeout only (a3a6972, measured at f8341c0) | 28 (0.008%); 11 with seed 2 | 27 |

The initial value made no difference in `server-outage` at scale 0.003: 11, 2, 6 and 6 late pieces of 180,000 with it and without. At full size more viewers have never used a server; I did not measure that.
With the trackers 400 ms away too, 45 pieces (0.013%) are late, most of them without a failed attempt. That missed the gate.

### A slow source on a long path
I logged the attempts of every late piece. Most had one: a peer at 5 Mbit/s, which takes 0.92 + 3.2 s. The monitor saw that it would be late, but a switch (1.4 s, and the rest at the slot rate)
was no faster, so it kept the peer, reported nothing, and used it for the next piece too. Servers are much faster than the slot rate, though. A source that is below that rate and will be late is now
replaced while the deadline leaves time for a switch (e968221).

| Every round trip is 400 to 460 ms, trackers too; `sim` at scale 0.003, 357,000 pieces | Late, seed 1 | Seed 2 |
|---|---|---|
| Before | 42 (0.012%) | 62 (0.017%) |
| After | 8 (0.002%) | 7 (0.002%) |

Most of the rest lost their source late in the transfer. The 300 ms that the viewer then waits for a repair is shorter than the round trip, and so useless; I left that.

## Heartbeats follow pieces
A holder is useful only once it has reported the piece. On a free-running 4 s timer that report is 2 s late on average, and the
consumer learns of it another 2 s later. So the timer is 4.5 s, and a viewer sends early when a piece completes after two thirds of
that. Heartbeats lock to completions at the same mean rate, and a viewer can feed one that is a single piece behind it.
