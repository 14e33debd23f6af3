# sdk-1: a manifest download that slowed down was never replaced

Status: fixed

Found by a model testing the fixes of the SDK. The remaining server fell to 64 kbit/s, and the title was not open 45 s later beside idle servers. The fix of [viewer-3](viewer-3.md) caused it.

**Cause.** A cancelled server was asked again only if the leading download stalled, and 33 kbit/s counted as progress.

**Fix.** Cancelled servers are asked again in turn, one every 8 s, for as long as the download runs. That costs a slow link a short comparison each time.

**Test.** `ManifestFetcherTest.cancelledServerOvertakesALeadingOneThatSlowsDown`. It failed without the fix at a limit of 22 s, which the fix missed too, because the test's slow server keeps half of the link; the limit is 30 s, where the old code needs about two minutes by calculation. In the reproduction the title opened 15 s after the fault.
