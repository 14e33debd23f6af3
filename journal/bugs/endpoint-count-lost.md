# endpoint-count-lost: an endpoint with one slot got two leases after a failover

Status: fixed

Found by a model testing the shard. A second peer id named an endpoint after a change of leader, before the first one's next heartbeat.

**Cause.** Only endpoints that were already shared were logged, so the new leader did not know where an inherited lease was.

**Fix.** A source's endpoint is logged with its first lease, and again when it changes. The record is the existing one. Putting the endpoint in each lease's record would have logged far more, and earlier releases would have read those leases as retired.

**Cost.** 21 bytes of log and one record for each source that has had a lease, which a new leader loads. During an upgrade, a leader of an earlier release counts those sources as shared, which is right but slower. Neither was timed.

**Tests.** `ShardEndpointTest.newLeaderCountsAnInheritedLeaseOnAnEndpointThatBecomesShared`, `ShardModelTest` and `core/leader_change_separates_shared_endpoint`.
