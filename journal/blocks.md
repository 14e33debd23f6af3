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

## Open
- ffmpeg's seek in DASH, above. Its HLS reader decodes garbage after a seek in fragmented MP4, from nginx too, so the benchmark gives it the MPD.
- A seek at 1.2 Mbit/s pays about 40 kB, or 0.3 s, for partial blocks and hashes. Blocks that start with each segment would remove most of that.
- The benchmark has one server, so it runs no comparisons.
