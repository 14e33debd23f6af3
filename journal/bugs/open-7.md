# open-7: a withdrawal did not end a slow download of the manifest

Status: fixed

Found by a model that tried to break the fix of [record-1](record-1.md). At 64 kbit/s, `openTitle` threw 124 s after the withdrawal. No byte reached the application.

**Cause.** The grant knew of the withdrawal, but was asked only after the download.

**Fix.** It ends the download.

**Test.** `ViewerCloseTest.withdrawalEndsTheDownloadOfAManifest` fails without the fix.
