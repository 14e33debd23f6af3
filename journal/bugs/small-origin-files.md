# small-origin-files: one subtitle segment costs hundreds of requests to the origin

Status: open

Found by a model [testing the clients and connectors](../testing-clients-0.5.md). The first read of a WebVTT segment of 70 bytes takes 7 to 8.5 s and 250 requests, at 150 ms for each request; at 300 ms it takes 13 s. With 2,400 segments of only `WEBVTT`, as a track with few cues has, the read fails with 502 after 60 s (one run).

**Trigger.** Plain use: an HLS title on an origin has segmented subtitles.

**Cause,** from reading the code. `TitleBuilder` puts every segment into the pieces, however small, and a viewer verifies nothing less than a block of 16 KiB. `RangeReader` fetches that block's files 6 at a time.

**Test.** The system test `origins/subtitle_segments_stall_playback` failed in 2 of 2 runs, and passed in 1 of 1 with `--control`.
