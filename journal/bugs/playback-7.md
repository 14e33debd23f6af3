# playback-7: viewers fell below the bitrate on idle servers 600 ms away

Status: fixed

Found by a model testing playback, with a title of 4 Mbit/s and a tracker that was near or unreachable.

| Cause | Fix | Mbit/s with a near tracker, and without one |
|---|---|---|
| Slow start was recognized only by the trackers' round trip, so new connections were cancelled | A server's transfer is judged by its [own round trip](playback-6.md) too | 3.2 to 3.4, 2.6 to 3.0 |
| The fixed send buffer let a used connection carry only about 350 kB in a round trip, so each piece took 4 s | On Linux, a server limits only its unsent bytes (`TCP_NOTSENT_LOWAT`) | 4.2, 2.8 to 3.0 |
| The viewer closed a connection after 10 idle seconds, so after each burst of three pieces | It keeps one for 17 s | 4.2, 3.6 |

Each row includes the earlier ones, and is from one or two runs. The finder's cause was the first. Without a tracker the rate stayed below the bitrate, since a server was asked directly only when a piece was due. That was fixed under [K29](K29.md).

**Cost.** A server's slot can be free while more of its last piece is in flight. Sources hold more idle connections, within their limit.

**Tests.** `SlowPathTest.slowStartIsNotJudgedByTheRoundTripToTheTrackers` and `PieceServerTest.serverLimitsUnsentBytesButNotThoseInFlight` failed without their parts. The second checks only the socket's options, and only the reproduction shows the third part.
