# restore-6: after a restore on other addresses, running servers never register again

Status: fixed

Found by a model testing backup and restore. With the same admin URLs and other datagram addresses, 0 of 1 servers had registered after 120 s.

**Cause.** A server fetched `/v1/directory` once. Replies correct its routes, but none arrives when every address is dead.

**Fix.** `RouteMonitor` records which trackers a shard was asked at since its last acknowledgement. Once a shard has been silent for as long as a stamp is valid, the server fetches the directory every 5 s. If the shard is gone, or has only replicas that were never asked, it starts a new incarnation with that directory. Updating the routes in place would not do, since the new cluster may have fewer shards and a lower routing version. A plain outage or an election changes nothing.

**Cost.** The new incarnation refuses the old one's tickets, as a restart does.

**Test.** `ServerOperationTest.serverRegistersWithTrackersOnOtherDatagramAddresses` fails without the fix; `RouteMonitorTest` has the cases that must not restart. On real processes the server had registered 3 s after the restore.
