# viewer-12: without trackers, short reads never got their piece

Status: fixed

Found by a model testing the SDK and `watch`. Reads with a timeout of 500 ms failed 120 times in a row.

**Cause.** Each repeated read made a new job, whose wait for a list began again.

**Fix.** The wait belongs to the viewer; see [viewer-5](viewer-5.md).

**Test.** `TrackerOutageTest.repeatedShortReadsGetTheirPiece` failed without the fix. The script read the whole title, on the first version of that fix.
