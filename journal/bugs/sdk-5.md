# sdk-5: manifest downloads starved each other on a lossy slow link

Status: fixed

Found by a model testing the fixes of the SDK. At 64 kbit/s with a short queue, 8 of 10 viewers had not opened a title after 50 s; its manifest needs 17 s.

**Cause.** A retransmission paused the download for 2 s, which counted as a stall. Every server was then asked, and their responses caused the next pause.

**Fix.** A stall takes 6 s. A server that really stalls is replaced up to 4 s later, and the limit of that case in `ManifestFetcherTest` went from 16 to 20 s.

**Test.** `ManifestFetcherTest.pauseForARetransmissionDoesNotAskEveryServer` failed without the fix. In the reproduction all 10 opened in 20 to 32 s.
