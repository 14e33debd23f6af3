# server-titles-heap: many shards with the planned fleet exhausted the heap

Status: fixed

Found by a model testing the limits. Three trackers of 2 GiB had 6,000 PIDs, 40,000 titles, 3,000 servers and 63 shards, which `shard grow` accepted. Two exited during the next cost patches.

**Cause.** Every replica stores each server's titles, 17 MB for that fleet, and a leader decodes a second copy. No budget counted them, and servers were always admitted.

**Fix.** A shard takes both copies from its share before it divides the rest. It refuses new servers once their titles would take three quarters of the [nominal share](refused-servers.md). For that it counts every server with the largest set, since a fleet that starts at once is known before it has reported its titles.
`shard grow` refuses a count at which the known servers' titles would take half of a tracker's heap: 31 replicas at 2 GiB with that fleet.

| Other option | Why not |
|---|---|
| Count the titles as state | Dormant peers get 47.5% of the share, so they would lose twice as much, and viewers could be left with nothing |
| Refuse a known server's new scopes | An unacknowledged server is not listed, so one new title could unlist the fleet |
| Share equal sets among a tracker's replicas | Each replica's table holds the replicated bytes, and changes by its own log |

**Cost.** With that fleet, each share is 38 MB smaller. A shard at the limit does not list the servers that it has refused.

**Tests.** `ShardCapacityTest.serversTitlesAreBoundedAndLeaveRoomForViewers`, `CatalogueLimitTest` and `maps/server_title_sets_exhaust_heap`.
