# slow-copies: a copy or a manifest on a slow path never completes

Status: fixed

Found by reading, as a sibling of the viewer's fixed timeouts ([viewer-1](viewer-1.md)). It was reproduced in component tests, not on real processes.

**Cause.** A server ends a direct upload after 30 s, and `TitleDownload` then started that piece from its first byte. With four copies sharing a link, 2 MB pieces needed over 2 Mbit/s to arrive at all. Its connect timeout was a fixed 3 s. The server also closed a manifest's connection after 30 s in all, for viewers too, so a 3 MB manifest needed 0.8 Mbit/s.

**Fix.** `TitleDownload` resumes with `Range` as long as a request adds bytes, and times only silence. Its timeout doubles with a copy's failures, from 4 to 32 s. It checks a manifest's digest on the bytes, and decodes it once. The server sends a manifest in chunks of 64 KiB, each with its own 30 s.

**Cost.** A server that trickles is kept for as long as it sends.

**Test.** `TitleDownloadTest.pieceThatNoConnectionCompletesIsResumed` and `DirectPathTest.manifestIsSentForAsLongAsItAdvances` fail without the fix.
