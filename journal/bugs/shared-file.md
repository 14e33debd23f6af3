# shared-file: periods or playlists that name one file get a wrong bitrate

Status: fixed

Three DASH periods that played one file made a title of 2 Mbit/s one of 60 Mbit/s, and 20 s of playback fetched 86 MB.

**Cause.** A file belongs to the first rendition that names it, and only that rendition's 20 s counted as its duration.

**Fix.** `FileDuration` derives a file's playing time from all references to it.

| References | Playing time |
|---|---|
| The whole file as a segment | That segment's, once |
| Intervals of an indexed file | From the first `presentationTimeOffset` to the last end |
| Byte ranges | Each rendition's time, for the part of its span that no longer span covers; scaled to the file's size |
| Byte ranges of concatenated alternatives | As at the fastest one's bitrate, since they share a track |

**Rejected.** Adding all durations halves the bitrate of a title with both HLS and DASH, or with an I-frame playlist. `@bandwidth` is a peak. A first version let an I-frame's duration extend its segment's, which an existing test caught.

**Digests.** A track's pace is part of the manifest. It keeps its earlier value if that is within 10%, so that only wrongly paced titles need `--replace`.

**The index.** Periods that omit a file's start or end still gave too high a bitrate. `IndexDuration` now reads the MP4 segment index or the WebM duration, which costs one request for each such file on an origin.

**Test.** `SharedFileTest` fails with the first rendition's duration.
