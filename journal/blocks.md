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

## The first matrix, on busy cores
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

## The three gaps
Traces of single sessions: the viewer's debug log beside nginx's access log, and each of Shaka's bandwidth samples. Figures are of single runs of the short title on a busy machine. The changes are cee7b812f.

| Gap | Cause | Change | Effect |
|---|---|---|---|
| ffmpeg's seek | It opens a segment of every rendition, twice, and leaves most unread. The viewer fetched each to its end, and its second piece in parallel, so the one that ffmpeg waited for had a sixth of the link | While reads of three tracks are open, each request covers half of what its read has consumed, or one round trip of a slot. An unread segment thus stops without a cancelled connection | At 10 Mbit/s, 5.28 to 4.72 s (nginx 3.33), and 12.1 to 9.9 MB |
| | Short ranges waited for long transfers and then left the link idle. The rule ended when the other segments had entered the sockets' buffers | A read stays a probe until it or another is aborted, and yields only to other probes | 4.09 s, 8.8 MB |
| | The long title's segments fit those buffers, so the reads after the seek did not overlap | For 12 s after a probe of four tracks, each jump is a probe | Long title: 3.40 s on starved cores, then 2.51 (nginx 2.26) |
| hls.js's seek | It asks for audio and the next video segment together. The audio waited 70 ms for its index page, so the video started first and never yielded | A read that continues a track waits for up to 300 ms if a page is being fetched | At 1.2 Mbit/s, 3.17 to 2.53 s (2.54) |
| Shaka's seek | Its second audio segment, which it needs, yielded to the video and then shared the link with the next | A read that has yielded precedes later ones | At 1.2 Mbit/s, 3.44 to 2.88 s (2.77) |
| Shaka's bitrate | It decides after its first 128 kB, and again only 8 s later. Its samples include the wait for the first byte: 55 ms from nginx, and 240 to 380 ms from `watch`, of which the index page, the hashes, a cold JVM and a whole block are parts | A piece's headers get their own TLS record. In the body's, they made each of the first blocks wait for two. A title opens four connections instead of three | First blocks after 170 to 300 ms. At 3 Mbit/s the first estimate rose from 910 to 1,090-1,150 kbit/s, but nginx's is 1,340 to 1,480, and the rendition needs about 1,400. **The bitrate did not change** |

**Without gain.**
- A send buffer of 32 or 64 KiB in the gateway, instead of 256: ffmpeg's seek took 4.59 against 4.72 s, 3.93 against 4.09 s, and 11.95 against 11.49 s. Not committed.
- I suspected the headers' own record of lowering Shaka's rendition at 10 Mbit/s. With a server before and after it, four of six sessions each chose as nginx's did. It did not change ffmpeg's seek at 3 Mbit/s either (11.8 s).

The simulator plays by the clock, so it runs none of these rules: `homes-sample` at scale 0.02, seed 1, gave the same report for 60 s with and without them.

## The whole matrix
`tools/benchmark-players --seconds 12 --repeats 1 --jobs 32` at cee7b812f, three times on an otherwise idle AMD EPYC guest with 32 cores. Medians, nginx's figure first. The link is emulated, and all programs are real.
An earlier attempt had probably exited because nginx was not installed, which the tool now checks.

```
title player Mbit       start_s        seek_s          mbit       stall_s       link_mb open_s misses
short hls.js  1.2   2.34   2.53   2.56   2.51   0.53   0.53   0.00   0.00    4.4    4.4    4.0
short hls.js    3   1.12   1.44   2.23   2.51   1.07   1.07   0.00   0.00   10.3   10.3    2.8 start_s
short hls.js   10   0.60   0.87   2.41   2.64   3.57   3.20   0.00   0.00   33.0   32.4    3.1 start_s mbit
short hls.js   50   0.60   0.82   0.67   0.91   4.40   4.40   0.00   0.00  141.6  123.9    2.4 start_s seek_s
short shaka   1.2   3.17   3.41   2.74   2.95   0.53   0.53   0.00   0.00    3.5    3.6    3.4
short shaka     3   2.30   1.43   2.38   2.35   1.33   0.93   0.00   0.00    8.4    6.5    3.0 mbit
short shaka    10   1.57   1.13   2.47   2.59   3.88   3.23   0.00   0.00   27.8   22.3    3.1 mbit
short shaka    50   0.76   1.29   0.85   0.81   3.88   3.88   0.00   0.00   26.8   28.3    3.4 start_s
short dashjs  1.2   2.55   2.41   2.49   2.60   0.53   0.53   0.00   0.00    4.0    4.2    3.5
short dashjs    3   1.23   1.47   2.24   2.36   0.86   0.87   0.00   0.00    7.5    7.7    3.4 start_s
short dashjs   10   0.60   0.86   2.42   2.66   3.35   3.75   0.00   0.00   27.6   28.7    3.5 start_s
short dashjs   50   0.44   0.69   0.81   0.86   4.40   4.40   0.00   0.00   53.9   56.9    3.4 start_s
short ffmpeg  1.2  24.13  24.05  24.78  29.81   0.53   0.53   0.00   0.00    8.9    9.6    2.0 seek_s
short ffmpeg    3   9.47  10.01   9.81  11.75   0.53   0.53   0.00   0.00    8.8    9.5    3.0 seek_s
short ffmpeg   10   3.35   3.41   3.44   4.37   0.53   0.53   0.00   0.00    9.0   10.3    2.5 seek_s link_mb
short ffmpeg   50   1.76   1.44   1.82   1.96   0.53   0.53   0.00   0.00   11.4   11.5    1.9
long  hls.js  1.2   4.02   4.19   2.27   3.40   0.33   0.46   0.00   0.00    4.6    4.8    3.7 seek_s
long  hls.js    3   1.81   2.13   2.60   2.71   1.09   1.09   0.00   0.00   10.6   10.6    3.5 start_s
long  hls.js   10   0.91   1.31   1.04   1.07   1.17   1.17   0.00   0.00   30.3   29.7    3.4 start_s
long  hls.js   50   0.62   0.91   0.52   0.48   1.17   1.17   0.00   0.00  116.6  101.2    3.6 start_s
long  shaka   1.2   3.61   3.09   3.80   4.18   0.53   0.43   0.00   0.00    3.8    3.7    3.6 mbit
long  shaka     3   2.40   2.38   3.87   4.14   1.33   1.08   0.00   0.00    9.1    8.6    3.6 mbit
long  shaka    10   1.14   1.21   1.47   1.60   1.33   1.33   0.00   0.00    9.2    9.5    4.1
long  shaka    50   0.71   1.12   0.64   0.70   1.33   1.33   0.00   0.00    9.5    9.4    3.0 start_s
long  dashjs  1.2   4.09   4.34   3.12   3.51   0.83   0.83   0.00   0.00    4.7    4.8    3.4
long  dashjs    3   1.84   2.15   2.07   2.27   1.00   1.08   0.00   0.00    8.5    8.8    3.8 start_s
long  dashjs   10   0.86   1.07   0.76   0.85   1.25   1.25   0.00   0.00   24.2   25.6    3.7 start_s
long  dashjs   50   0.53   0.90   0.32   0.41   1.25   1.25   0.00   0.00   24.2   25.5    3.6 start_s
long  ffmpeg  1.2  12.17   9.01  13.23  15.11   0.33   0.33   0.00   0.00    4.8    4.7    4.0
long  ffmpeg    3   5.00   4.03   5.61   6.56   0.33   0.33   0.00   0.00    4.9    4.8    2.9 seek_s
long  ffmpeg   10   2.09   1.59   2.29   2.73   0.33   0.33   0.00   0.00    5.2    5.0    2.4 seek_s
long  ffmpeg   50   1.53   1.17   1.74   2.14   0.33   0.33   0.00   0.00    5.3    5.9    2.4 seek_s link_mb
7 of 32 rows meet every limit
```

**The sessions were still short of CPU.** To fit the time, 32 clusters and browsers ran at once, and opening a title took 1.9 to 4.1 s instead of 1.8.
- The host starved the first run: its cores waited for 1,625 s, against 93 and 8 s. Through `watch`, starts then took up to 3.5 s longer than from nginx, and browsers stalled for up to 1.6 s, against nginx's 0.4. So most medians are the worse of the other two runs.
- The three runs met 1, 5 and 15 rows. The third missed 17: starts by at most 0.41 s, Shaka's and hls.js's bitrates, ffmpeg's seeks and bytes, and two seeks of hls.js in the long title.
- `publish` exited with 1 in 2 of the 96 jobs, both for ffmpeg's row at 10 Mbit/s of the short title, which thus has one run. Its message was not kept.
- In the long title at 1.2 Mbit/s, hls.js chose a higher rendition than from nginx in two runs, and its seek took 1.1 to 1.2 s longer. In the first matrix it had not. That was not traced.

The parent commit, 4fec579ca, ran alternately with these, but only the short title, so with half the load. Its starts are thus not comparable. It met 4, 6 and 6 of 16 rows.

| Seek in the short title, median | nginx | Before | After |
|---|---|---|---|
| hls.js, 1.2 Mbit/s | 2.56 | 3.17 | 2.51 |
| Shaka, 1.2 Mbit/s | 2.74 | 3.29 | 2.95 |
| ffmpeg, 1.2 Mbit/s | 24.8 | 32.7 | 29.8 |
| ffmpeg, 3 Mbit/s | 9.8 | 13.4 | 11.8 |
| ffmpeg, 10 Mbit/s | 3.4 | 5.3 | 4.4, one run |
| ffmpeg, 50 Mbit/s | 1.8 | 1.7 | 2.0 |

ffmpeg's bytes on the link fell from 1.12-1.35 to 1.01-1.14 times nginx's. Shaka's bitrate at 10 Mbit/s was nginx's in all three runs before, and in none after. The sessions above suggest the load as the cause, but did not compare the viewers.

## Open
- A browser's start takes up to 0.5 s longer than from nginx: one round trip for the index page, and a JVM that loads its classes during the first read. With 16 jobs, the parent commit's was at most 0.3 s longer in two of its runs. A header that locates each track's first segment, and a class cache, were not tried.
- Shaka's first estimate, above, has the same causes. It costs one rendition for 8 s or more, wherever a bitrate is near half of the link's.
- ffmpeg's seek is up to 1.3 times nginx's. The first two segments that it probes are fetched whole, since a third has not yet been opened, and each range costs a round trip. Its HLS reader decodes garbage after a seek in fragmented MP4, from nginx too, so the benchmark gives it the MPD.
- A seek at 1.2 Mbit/s pays about 40 kB, or 0.3 s, for partial blocks and hashes. Blocks that start with each segment would remove most of that.
- The benchmark has one server, so it runs no comparisons.
