# sdk-5: manifest downloads starved each other on a lossy slow link

Status: fixed

Found by a model testing the fixes of the SDK. At 64 kbit/s with a short queue, 8 of 10 viewers had not opened a title after 50 s; its manifest needs 17 s.

**Cause.** A retransmission paused the download for 2 s, which counted as a stall. Every server was then asked, and their responses caused the next pause.

**Fix.** A stall takes 6 s. That alone replaced a server that really stalls 4 s later, and a limit in `ManifestFetcherTest` was raised from 16 to 20 s. It is 16 s again: after a pause of 2 s, one cancelled server is asked every 4 s. Five viewers at 64 kbit/s then opened in 24 to 25 s.

**Test.** `ManifestFetcherTest.pauseForARetransmissionDoesNotAskEveryServer` failed without the fix. In the reproduction all 10 opened in 20 to 32 s.
