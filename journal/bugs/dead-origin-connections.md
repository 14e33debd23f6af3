# dead-origin-connections: after a change of network, playback waits for each dead connection to the origin in turn

Status: fixed

Found by a model [testing the clients and connectors](../testing-clients-0.5.md). An HLS player waits 19 s for one segment, although a new connection to the origin would deliver it in 0.2 s. The viewer had 3 idle connections. By the code, each further one adds 20 s, until the pool's idle timeout of 50 s.

**Trigger.** The viewer's idle connections to its only origin stop working without a reset, as after a change from Wi-Fi to a mobile network or the loss of a NAT's state.

**Cause.** `OriginClient` gives each retry another connection from its pool, and drops none of them after a silent one. `SearchSchedule` has one open request for each origin, counts it as connected, and doubles its timeout from 5.6 s. dead-server-connection is the same mistake in `Downloader`.

**Fix.** When a reused connection has been silent for 0.5 s longer than the latest response took, `StaleConnectionEvictor` closes the idle ones. It checks before each request takes a connection, because a retry can overtake the cancellation of the request that it replaces.

**Tests.** `OriginOverlapTest.requestAfterASilentReusedConnectionGetsANewOne` and `origins/dead_connections_stall_playback`.
