# Verifying and delivering less than a piece

## Problem
A player waited for a whole piece of video and one of audio, and for the whole manifest. On 10 Mbit/s hls.js started in 4 s, where nginx needed 1.2, and at 1 Mbit/s it timed out.
Every rendition that a player probed cost 2 MB. The gateway had to pace segments, because a prefetched one arrived in no time and misled the player.

## The hashes
[pieces.md](../docs/pieces.md#the-tree) has the format. The manifest's digest could not change, since passes and caches are bound to it. The bytes had to come by plain range requests, also from earlier peers and from origins.

| Question | Options that lost | Chosen |
|---|---|---|
| Proofs | With the bytes, as in Bao: origins and earlier peers cannot send them. One list of all hashes: 4 MB for 2 GB | A record of 4.3 kB for each piece, at a computable offset, with its path to the root. One request, parallel to the bytes |
| Block size | On paper, a seek costs each track one block and one record: 20 kB with 16 KiB, 16 kB with 8 KiB, 34 kB with 32 KiB | 16 KiB, as in BitTorrent v2. Half of that would double the tree for 4 kB |
| File index | Ranges of the manifest: its entries are not sorted | Sorted pages of 4 to 6 kB, with long playlists apart |
| The root | In the catalogue's entry: that is a title's identity in about 40 comparisons, and is signed | A key by manifest digest. It follows from the content, so it is right in every history, and its loss costs only speed |
| Storage | After the content: scripts read a title file's last bytes as content. Before it: every file must be rewritten | A file of its own, which servers rebuild |
| Prefetched pieces | Always by blocks: every viewer would keep a connection to a server, and take 0.2% from it | By the manifest, which follows in the background, in gzip. Peers and caches do not change, and playback survives the servers |

The last choice keeps the stitching in `FailureAttribution`, which I had expected to delete: a prefetched piece has no block hashes at hand, and neither has an earlier title.

## What is fetched
Among renditions, a read fetches its own blocks and nothing else. The player then measures the real link, so the pacing went. But peers' windows need a lead, and only whole pieces are uploaded. `ReadAheadPolicy` therefore prefetches a rendition once
12 s of it were read, on a link with 1.5 times the highest bitrate, if a peer is listed, the tracker asks for a lead, or an uploader's unread bytes stay below 5%. The same 5% complete partial pieces. Reads on demand lease whole slots, which costs servers slot time.

With a peer that had the whole title, hls.js took 93% (3 Mbit/s) and 99% (50 Mbit/s) from it, at nginx's bitrate and with 0 and 9% more bytes. One run each.
The simulator plays by the clock, and its results did not change: `homes` at 0.002 and `slow-downlinks` at 0.1, seed 1, gave identical costs and late shares before and after.

| System test | Before | After |
|---|---|---|
| hls.js at 1 Mbit/s | A fatal timeout | 5 s played after 8 s |
| ffmpeg with ten renditions | 18 s | 4.2 s, 3 MB |
| Periods of 6 s | 60 MB for 10, and 93 s of stall | 11 MB, no stall |

## What traces showed
Single runs of `tools/benchmark-players` on a busy machine, with the viewer's debug log.

| Finding | Change | Effect |
|---|---|---|
| A completion began between two segments, and was cancelled with the warm connection. The link idled at each piece boundary. Each overlapping request began with a handshake | Completions wait for 1 s without a read. A segment's two pieces load at once. Opening a title opens spare connections | Together, at 50 Mbit/s: hls.js seeks in 0.79 s instead of 1.07 (nginx 0.69), and dash.js starts in 0.58 s instead of 0.67 (0.43). Not measured apart |
| After a seek at 1.2 Mbit/s, audio shared the link with the next video segment | That segment waits for up to 1 s | The audio takes 0.6 s instead of 1.2 |
| A first segment above the link's rate was restarted on the same server | Only a comparison replaces it | No restart; each had cost a handshake and the queued bytes |
| A reader got a piece's last bytes before it was counted or cached, so closing lost it | The last block waits for that | |
| Pieces of 20 bytes got trees of 30 times their size | Pieces of one block get none | |

**Failed attempt.** ffmpeg's DASH reader opens a segment of every rendition after a seek, and leaves it unread. TCP stops nginx, but the gateway fetches on. I ended a transfer whose reader had paused for 150 ms, and also cut the gateway's send buffer to 64 KiB.
At 10 Mbit/s the seek took 5.3 and 5.1 s, against 5.1 s without and nginx's 3.3 s, and the bytes did not fall: the sockets' buffers hide the pause, and a slow reader caused reconnections. It was not committed.

## The whole matrix
`tools/benchmark-players --seconds 12`, nginx's figure first. The browsers' rows are of one run, and ffmpeg's are medians of three. Up to nine jobs shared four cores, where each needs two, most of all during the first rows: `open_s` is 1.6 s on idle cores.
That slows a new JVM more than nginx, so this is an upper bound of the gap, and it must be repeated on an idle machine.

```
title player Mbit       start_s        seek_s          mbit       stall_s       link_mb open_s misses
short hls.js  1.2   2.31   2.76   2.58   3.18   0.53   0.53   0.02   0.00   4.37   4.49   9.66 start_s seek_s
short hls.js    3   1.12   2.54   2.24   2.61   1.07   0.80   0.00   0.00  10.26  10.21   6.34 start_s seek_s mbit
short hls.js   10   0.71   2.10   2.44   2.71   3.57   2.58   0.00   0.00  33.28  32.17   7.58 start_s mbit
short hls.js   50   0.60   1.98   0.69   0.97   4.40   3.77   0.00   0.00 140.59 111.62   5.68 start_s seek_s mbit
short shaka   1.2   3.16   3.39   2.81   3.30   0.53   0.53   0.00   0.00   3.51   3.66   4.42 seek_s
short shaka     3   2.61   1.43   2.38   2.33   1.33   0.93   0.00   0.00   8.62   6.49   2.25 mbit
short shaka    10   1.65   1.75   2.46   2.64   3.88   3.88   0.00   0.00  27.73  28.74   2.74
short shaka    50   0.98   1.20   0.65   0.85   5.13   5.13   0.00   0.00  32.83  34.87   2.20 start_s seek_s
short dashjs  1.2   2.61   2.41   2.52   2.48   0.53   0.53   0.00   0.00   4.02   4.12   3.64
short dashjs    3   1.23   1.40   2.26   2.41   0.86   0.86   0.00   0.01   7.46   7.70   2.29
short dashjs   10   0.61   1.01   2.42   2.74   3.35   3.77   0.00   0.00  27.64  28.61   3.25 start_s
short dashjs   50   0.42   0.92   0.66   0.87   4.40   4.40   0.00   0.00  53.89  56.96   2.09 start_s seek_s
long  hls.js  1.2   3.99   4.12   2.27   2.65   0.33   0.33   0.00   0.00   4.56   4.68   2.07 seek_s
long  hls.js    3   2.08   2.08   2.64   2.62   1.04   1.09   0.00   0.00  10.66  10.60   3.43
long  hls.js   10   1.12   1.00   0.98   1.12   1.17   1.17   0.00   0.00  30.67  30.18   3.72
long  hls.js   50   0.82   1.01   0.39   0.50   1.17   1.17   0.00   0.00 111.98 101.19   3.45
long  shaka   1.2   3.57   3.88   3.80   3.76   0.53   0.43   0.00   0.00   3.78   3.86   1.86 mbit
long  shaka     3   2.39   2.33   3.85   4.06   1.33   1.08   0.00   0.00   9.09   8.55   2.61 mbit
long  shaka    10   1.11   1.10   1.31   1.44   1.33   1.33   0.00   0.00   9.25   9.49   1.69
long  shaka    50   0.70   0.72   0.64   0.51   1.33   1.33   0.00   0.00   9.49   9.81   2.41
long  dashjs  1.2   4.06   4.29   3.11   3.53   0.83   0.83   0.00   0.00   4.70   4.81   1.66
long  dashjs    3   1.82   1.99   2.07   2.25   0.99   0.99   0.00   0.00   8.54   8.87   2.06
long  dashjs   10   0.83   0.94   0.74   0.84   1.25   1.25   0.00   0.00  24.23  25.66   1.81
long  dashjs   50   0.61   0.64   0.32   0.35   1.25   1.25   0.00   0.00  24.23  25.49   2.61
short ffmpeg  1.2  24.21  24.25  24.70  32.88   0.53   0.53   0.00   0.00   8.81  10.02   3.75 seek_s link_mb
short ffmpeg    3   9.47   9.88   9.66  14.04   0.53   0.53   0.00   0.00   8.67  10.30   3.58 seek_s link_mb
short ffmpeg   10   3.31   3.67   3.34   5.37   0.53   0.53   0.00   0.00   8.96  12.12   2.40 seek_s link_mb
short ffmpeg   50   1.72   1.59   1.76   1.91   0.53   0.53   0.00   0.00  11.12  15.26   2.54 link_mb
long  ffmpeg  1.2  12.09   8.90  13.23  18.37   0.33   0.33   0.00   0.00   4.79   5.04   2.21 seek_s
long  ffmpeg    3   4.95   3.95   5.45   7.44   0.33   0.33   0.00   0.00   4.87   5.10   3.41 seek_s
long  ffmpeg   10   2.06   1.77   2.27   3.43   0.33   0.33   0.00   0.00   5.19   5.46   3.83 seek_s
long  ffmpeg   50   1.48   0.97   1.67   1.61   0.33   0.33   0.00   0.00   5.27   5.91   1.99 link_mb
```

## Open
- Shaka chose a lower bitrate in three of four runs at 1.2 and 3 Mbit/s. The cause was not traced; it may be that blocks reach it in bursts.
- ffmpeg's seek in DASH, above. Its HLS reader decodes garbage after a seek in fragmented MP4, from nginx too, so the benchmark gives it the MPD.
- A seek at 1.2 Mbit/s pays about 40 kB, or 0.3 s, for partial blocks and hashes. Blocks that start with each segment would remove most of that.
- The benchmark has one server, so it runs no comparisons.
