# K29: pieces are late at round trips of 200 ms and more

Status: open

Found by a model running real transfers ([bytes-mode.md](../bytes-mode.md)): 0.6% late at 200 ms and 39% at 400 ms, before TLS and QUIC.

**Causes,** from a log of every attempt, check and verdict in `bytes` mode:

| Cause | Fix |
|---|---|
| Slow start ends with a loss, which pauses a healthy transfer for a round trip or two. It was then replaced by a new connection, which needs about 12 round trips for 2 MB where 3 and the slot rate were assumed. All 16 late pieces of one run at 200 ms had been replaced | Once a transfer has shown slow start, a slow one is kept if a new connection would miss the deadline too. A source that is then late on a used connection is replaced between pieces |
| A first piece got its timeout of 966 ms before any round trip was known, so from about 320 ms it always started twice | If the connection is accepted, the timeout follows the trackers' first reply, up to 1.7 s |
| At 400 ms, a new connection to a server takes 5.1 s for 2 MB | **None.** Of 74 late pieces in one run with its warm-up, 52 were a viewer's first or second, and 13 others began on a new or long idle connection |

**Measured** with `bytes.yaml` reduced to 2 ISPs, 30 viewers and 80 scored seconds (over 600 pieces), every round trip equal and the trackers' too, on three cores. One run for each figure; no violation.

| Round trip, seed | Late before | Late after | Server share before, after |
|---|---|---|---|
| 200 ms, 1 | 1.5% | 0.3% | 58%, 57% |
| 200 ms, 2 | 0.9% | 0.5% | 34%, 29% |
| 300 ms, 1 | 5.6% | 0.9% | 73%, 63% |
| 400 ms, 1 | 19.9% | 4.2% | 88%, 84% |
| 400 ms, 2 | 20.4% | 6.4% | 85%, 85% |

**Failed attempts,** at 400 ms with two runs sharing the cores. Keeping only the transfer that had itself shown slow start left 12.9% late, since used connections pause too. Also sparing it the comparison with a server lowered the server share to 65%, but made 23.1% late: a used connection to a server does rescue a new peer's piece.

**A later cause: the server's send buffer** ([playback-7](playback-7.md)). On idle servers 400 ms away, without loss, four viewers' first pieces took 4.7 to 4.9 s, and 6 pieces were late. With that fix they took 3.5 to 3.6 s, and none was late (one run each; the table was not measured again). At 600 ms a first piece still takes about 5 s.

**Fixed for pieces of at least 2 s ([pace-4](pace-4.md)): without trackers, a reader waited for every fourth piece.** A server was asked directly only at a piece's turn. Once a list is overdue and the server is over 200 ms away, a reader's turns now come 4 s earlier. In 100 s, readers without a buffer at 300, 450, 600 and 800 ms waited 0.8, 2.4, 3.8 and 5.8 s after their third piece before, and 0.1 s each afterwards (one run). A seek then wastes one more piece.

**Open: round trips of seconds.** On real processes, the first 2 MB took 9 s at a round trip of 1 s, and 65 s at 3 s. At 5 s only 114 kB arrived in 180 s, and the server also dropped a plain HTTPS client. So raising the viewer's 5.6 s for a connection would not make such a path usable, and it was left. The server's timeouts (4 s without progress, 20 s idle, 30 s for a direct upload) would have to grow too, and they keep stalled clients from holding its slots.

**Open: first pieces.** A new connection needs 3 round trips for its first byte and 7 doublings for 2 MB, which is over 4 s at 400 ms. No timeout can make those pieces punctual. Smaller pieces or a larger initial window on servers should, and were not measured.

**Narrowed by [blocks](../blocks.md).** At 400 ms on an open connection, a reader got its first byte after 1.0 s and 250 kB after 2.2 s, instead of 3.4 s for both (three runs each, real processes). The whole piece still took 3.4 s.
A piece is late by its last byte, and that time is slow start's, so the bug stays.

**Why it stays.** At 400 ms, 2 MB take 3.4 s on an open connection, and a new one needs two more round trips, so no rule of the viewer meets 4 s. The reader no longer waits for the whole piece. The expected failure still fails in 0.4.0, with one late piece.

**Cost.** On such a path, a source that dies late in a transfer is replaced only after four silent round trips.

**Tests.** In `SlowPathTest`, `pauseOnALongPathDoesNotCauseAnotherSlowStart`, `slowPeerOnALongPathIsReplacedAfterALatePiece` and `firstPieceKeepsADistantServerThatHasAcceptedItsConnection` each failed without its part, as did `TrackerOutageTest.readerWithoutABufferDoesNotWaitForADistantServer`. `noPieceIsLateAtARoundTripOf400Ms` is an expected failure; the same at 100 ms passes.
