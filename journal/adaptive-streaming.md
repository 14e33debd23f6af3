# HLS and DASH titles

A packager writes thousands of files, from a 16 KB audio segment to several megabytes of video. Trackers, leases and caches know only titles of equal pieces.

## Layout

| Option | Result |
|---|---|
| A title for each rendition | A switch would need a grant, a manifest and a join, and would lose the viewer's peers |
| A piece for each segment | Pieces would not be about 2 MB, and audio would multiply the holdings and requests |
| Renditions interleaved by time | Every viewer would fetch all of them |
| **One title, with each rendition a run of pieces** | Chosen. Nothing changes for trackers; the viewer prefetches each track at its own pace |

A rendition starts a new piece unless it fits into the current one, so the padding is under one piece for each track, and a small title has none.

The index of files could have been the title's first piece. Then `watch` would need 2 MB to learn even whether a title has an index, and each switch would fetch the first
piece of the new track for 1 KB of initialization data. It is in the manifest instead, with the playlists, keys and initialization data, where the digest authenticates it.
For two hours in five renditions (9,000 files, 2 GB) it has 694 KB. It is not compressed, because the digest would then depend on the publisher's zlib.
That title published in 4.1 and 7.1 s, and the same bytes as one file in 3.7 and 5.1 s, on a busy machine.

## Parsers

- HLS uses m3u8-parser. It skips unknown tags and keeps one key for each segment, so every `URI` attribute is also checked apart from it.
- DASH uses the JDK's XML parser. The available mpd-parser needs Jackson 2.9, and leaves inheritance and templates, which are the work, to its caller.
- A single file's duration comes from metadata-extractor for MP4, else from `ffprobe`. Starting `ffprobe` for each of 40,000 small titles would take longer than publishing them.
  **Wrong guess:** that an MP4 header has the duration. In a fragmented file it covered the first fragment, which gave eight times the bitrate. Such files go to `ffprobe`.

Nine kinds of ffmpeg output were served byte for byte: TS, fMP4, single files, AES-128, templates, lists and WebM. A tenth, with `$Time$`, was refused, because its MPD names
an audio segment that ffmpeg did not write.

## What a player measures

[Blocks](blocks.md) have since replaced the pacing and the waits below, and `tools/benchmark-players` this benchmark.

`tools/benchmark-adaptive-streaming`: headless Chromium, renditions of 0.8, 2.5 and 5 Mbit/s with separate audio, 4 s segments, `tc` on loopback. One run for each cell.

On 20, 2, 2 and 20 Mbit/s for 40 s each, both players switched up and down, stalled for under 0.01 s, started in 2.4 s and sought in 3.1 to 3.2 s. A second viewer took 94% (hls.js) and
100% (dash.js) of its bytes from the first.

On a link that is slow from the start, dash.js stalled although the lowest rendition fitted. Its request log showed why: a segment in a fetched piece arrives in no time,
so it chose 5 Mbit/s and waited for two pieces. Seconds that dash.js stalled in 80 s:

| Gateway | 2 Mbit/s | 4 Mbit/s | 6 Mbit/s |
|---|---|---|---|
| Unpaced | 27.8 | 6.8 | 3.8 |
| Paced at the downlink's measured rate, from the request | | 5.6 | |
| The same, without a read before the headers | | 5.6 | |
| **Paced from the first byte** | 0 | 0.7 | 0.05 |

**Wrong guess:** that the wait for a piece counts as download time. dash.js measures from the first byte of the body. hls.js did not stall in any of these variants.
Only a downlink below one slot is paced: above that, the estimate may be that of the source.

## What 2 MB pieces cost

A start or a seek needs a piece of video and one of audio: 2.4 s at 20 Mbit/s, 9 s at 4 and 18 s at 2. A switch can wait for two pieces, so at 4 Mbit/s neither player stayed
on the 2.5 Mbit/s rendition. A smaller `--piece-bytes` shortens all of these in proportion, for more holdings and requests; it was not measured.
