# refused-servers: a tracker's loss or added shards made a shard refuse servers

Status: fixed

Found by a model [testing the heap's budget](../testing-admin-and-heap-fixes.md), before any release had it. Trackers of 2 GiB had the planned map, titles and fleet.
After `shard grow` from 3 to 24, which was accepted, an added shard refused 880 of 3,000 servers. With 30 replicas on each of four trackers, a shard refused 615 once one tracker's replicas had been rebuilt on the others. A title that only such servers hold has no source.

**Cause.** [The limit on the servers' titles](server-titles-heap.md) followed the shard's momentary share. That falls with each replica that the tracker takes over, and is about halved for an added shard during the migration. `shard grow` also checked another limit than the shards did.

**Fix.** The limit follows a nominal share: the shards' heap over the mean number of replicas of all members, lost ones included. Only the operator's changes lower it: more shards, titles or PIDs, a smaller heap, or `node remove`. `shard grow` also checks that limit.
During the migration, the replicas divide the titles' bytes as they do the heap, so that those do not take all of an added shard's room for viewers.

**Cost.** After a loss, the titles can exceed three quarters of a share, and viewers keep a sixth of it. They did before too, since known servers were never refused.

**Tests.** `HeapDividerTest.neitherGrowthNorALostTrackerLowersTheLimitOfServers`, `CatalogueLimitTest`, `maps/added_shard_refuses_servers` and `maps/lost_tracker_refuses_servers`.
