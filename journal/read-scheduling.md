# Scheduling real players' reads

## Problem
The fetcher had one playback position, and followed the reader that had waited longest. Real players break that three ways:

| Use | Before | After |
|---|---|---|
| Five range requests closed after 200 ms, then a seek, at 10 Mbit/s | Up to 26 s; no piece counted late | 1.7 s, as without them |
| 30 s at 14 Mbit/s in a title of 4 Mbit/s, peers of 9 Mbit/s, 5 s of buffer | A stall of 9 s | None; 16 of 78 MB from the server |
| Short ranges alternating between two offsets for 30 s, at 25 Mbit/s | 75% of fetched bytes discarded | 0% |
| Three players at three offsets | 6.5% discarded | 0% |

Real processes on shaped loopback, one run each. The first two "before" figures are from the reports of the faults. The closed requests also needed a gateway that notices a disconnect.
HLS and DASH make the third row the normal case: audio and video are far apart, and every segment is a new request.

## Options
| Option | Verdict |
|---|---|
| A position for each channel | Not built. A segment's channel lives for milliseconds, so nothing would be prefetched |
| A hint from the gateway (track, length) | Not built. Embedders would have to give it too, and a badly interleaved MP4 has no tracks |
| **Streams found from the read positions** | A read within two pieces of a stream, in the same track, continues it |

A new stream may be a seek or a second reader, and nothing tells which until the old one is read again. So the wrong guess is made cheap instead:
a new stream suspends the others, a suspended job keeps its bytes, and one read resumes it. The queue is recomputed from the streams at each poll,
which also removed the special cases for backward jumps and evictions from the clock's queue. A lease remembers the ranges confirmed for other streams for 12 s, because
a demand names only one range, and asking for audio made the lease useless for video.

## A reader faster than the mean
The viewer cannot tell a demanding scene from a player that is filling its buffer: both block, and both run ahead of the mean. Any cure for the first spends
slots on the second, so the spending is bounded three times:
- Two waits in a row. With one, every start took a second lease, from a server if the peer had one slot.
- At most 8 times the mean bitrate, so a fast source is never supplemented. A rendition gets twice its mean, which one slot covers up to 4 Mbit/s.
- Each slot must add 40% of a slot's rate. On paper, a limit from the deadline alone gave a 20 Mbit/s downlink four slots for no gain.

A stall shorter than 4 s a piece is for the same reason invisible to the viewer. It counts a piece late 4 s after a reader blocked on it, also if the reader gives up.

## Wrong guesses
- Shortening the stream's piece duration while it starves. The paused clock then ran on at 8 times the pace, and would have fetched 60 s at every seek. A pipeline of one piece more than the slots replaced it before it ran.
- Prefetching only after 64 KB of sequential reads, so that probes cost one piece. That broke applications that read one byte to warm the cache; the first stream of a title is exempt.

Random reads with small caches then found a lease that was never released, in 115 of 1,500 seeds: a piece that the cache could not pin stayed in the window, and so in every demand.
