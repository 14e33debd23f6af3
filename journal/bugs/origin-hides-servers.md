# origin-hides-servers: descriptors omit the healthy server of a title with an origin

Status: fixed

Found by a model testing origins. The origin had been shut down and the shard had no quorum, so no viewer could play beside an idle server.

**Cause.** Four sites took an origin for a working source.

| Site | Fix |
|---|---|
| The account service replaced its cached servers by an answer without any | It names them for a day after the trackers last did, also across an undo |
| A tracker asked one shard for servers instead of three | It asks three. It asks none only if a current copy of the table has no server |
| A title that was first located without a server was refreshed only slowly | It is located again after 0.5 s, with a backoff |
| `status` counted a server that is no longer named as another source beside a faulty origin | Only named servers count |

**Cost.** In a cluster with servers, locating a title that none has takes two more shard queries. For a day after a title's last server is retired, its viewers try that server first.

**Tests.** `origins/origin_hides_reachable_server`, and `serverIsNamedForADayAfterTheTrackersLoseIt` and `formerServerReturnsAfterAnUndo` in `OriginLocationTest`.
