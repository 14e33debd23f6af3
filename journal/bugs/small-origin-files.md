# small-origin-files: one subtitle segment costs hundreds of requests to the origin

Status: open

Found by a model [testing the clients and connectors](../testing-clients-0.5.md). The first read of a WebVTT segment of 70 bytes takes 7 to 8.5 s and 250 requests, at 150 ms for each request; at 300 ms it takes 13 s. With 2,400 segments of only `WEBVTT`, as a track with few cues has, the read fails with 502 after 60 s (one run).

**Trigger.** Plain use: an HLS title on an origin has segmented subtitles.

**Cause,** from reading the code. `TitleBuilder` puts every segment into the pieces, however small, and a viewer verifies nothing less than a block of 16 KiB. `RangeReader` fetched that block's files 6 at a time.

**Fix.** Once the origin has answered the first, files of up to 1 KiB are fetched 32 at a time. After a refusal the overlap returns to 6 ([subtitle-overlap](subtitle-overlap.md)). The read took 2.1 s (one run). This also helps titles that are already published, and the servers' copies.

**Open.** A block of 2,340 files of 7 bytes still needs 74 rounds, or 11 s, and a page still has its browser's limit of connections. Only fewer requests would help: tiny segments could go into the file index, like initialization data. That helps no published title, and gives unchanged content another digest. It was not built.

**Tests.** `origins/subtitle_segments_stall_playback` and `OriginOverlapTest.smallFilesAreRequested32AtATimeAfterTheFirst`. `blockOfEmptySubtitlesArrivesWithinTheDeadline` is the expected failure.
