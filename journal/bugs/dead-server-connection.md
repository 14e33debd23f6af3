# dead-server-connection: a title failed to open after a change of network

Status: fixed

Found by a model testing the viewer SDK. `openTitle` failed after 20 s beside an idle server, because the viewer's pooled connection had died without a reset.

**Cause.** `MetadataFetcher` never asked a server again while a request to it was open, and `Downloader` would have used the next dead connection for that.

**Fix.** When a reused connection is silent for 0.5 s beyond two round trips, the source's idle connections are closed, which also helps pieces. After 2 s, a metadata request on a reused connection is repeated beside itself. Cancelling it instead would restart every request behind a long queue.

**Cost.** A queue of over 0.5 s costs later requests a handshake.

**Tests.** `DownloaderTest.silentReusedConnectionClosesTheIdleOnes` and `MetadataFetcherTest.serverIsAskedAgainIfAReusedConnectionIsSilent`. In `viewer/dead_connection_fails_open`, the title plays after 3 s.
