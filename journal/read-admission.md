# Every read gets a transfer

## Problem
Slots were sized for one player's deadlines, and an awaited piece waited for a free one without a bound. [starved-playback](bugs/starved-playback.md) and [blocked-seek](bugs/blocked-seek.md) were two ways never to get one.

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| Count reads on demand as slots | It cures the first bug only |
| End a transfer whose reader has been served | A gateway's reader fills a socket buffer, so it is blocked like any other |
| Round-robin on the slots | Each turn closes a connection. Two readers on a slow link would reconnect every second |
| Overlap without a limit | Hundreds of channels would each open a connection |
| **Overlap after 1 s, up to 8 transfers; round-robin beyond** | The common case cancels nothing, and no reader waits for a whole piece |

A turn lasts 4 s and at least one block. The job that has queued longest takes the next one; in the order of the reads, two groups of eight would alternate and starve a third.
Titles without block hashes stay first come, first served: a piece is of no use before its end, so sharing the link would delay every reader.

Readers in one piece share its job, and the latest one used to keep it to the piece's end. Now the one that has waited longest takes it over after 2 to 4 s, unless the link's estimate says that the job ends within 1 s (`ViewerBlockTest.laterReaderInThePieceDoesNotStarveAnEarlierOne`).

## Result
Real processes on shaped loopback, one run each.

| Case | Before | After |
|---|---|---|
| A segment beside six other readers, 20 Mbit/s | Failed after 60 s | At most 4.9 s |
| A seek beside an open connection, 1 Mbit/s | 17 s | 1.4 s |

## Cost
Sharing gives every read its first byte early, and ends most of them later. These are [a tester's](testing-viewer-fixes.md) runs, one each, beside 92c502a9 on a link with a queue of 32 kB.

| Case | 92c502a9 | Now |
|---|---|---|
| Six reads of 700 kB, 1 Mbit/s | End after 12 to 38 s | 28 to 39 s |
| Four reads of 100 kB, 0.25 Mbit/s | 7 to 21 s | 23 to 27 s |
| Twelve reads of 100 kB, 0.25 Mbit/s | Ten in 40 to 63 s, and two fail | All in 51 to 95 s |
| 0.8 Mbit/s of playback beside an open connection, 1 Mbit/s | Starts after 17 s | Starts after 4 s, and stalls for 11 s |

At 0.25 Mbit/s the last read also ends later, for a reason that has not been traced. Fewer overlapping transfers on such a link have not been tried.
