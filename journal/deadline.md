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
  slots a viewer, so one standby each cannot even be provided by peers.
- **Blaming every slow transfer** lets one viewer on a bad link accuse every peer. After two slow sources in a row, a viewer compares
  with what it has observed instead of with the slot rate.

## Heartbeats follow pieces
A holder is useful only once it has reported the piece. On a free-running 4 s timer that report is 2 s late on average, and the
consumer learns of it another 2 s later. So the timer is 4.5 s, and a viewer sends early when a piece completes after two thirds of
that. Heartbeats lock to completions at the same mean rate, and a viewer can feed one that is a single piece behind it.
