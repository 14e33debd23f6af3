# start-1: a starting tracker answered without its policy or its routes

Status: fixed

Found by a model auditing histories. Just after a restart, a tracker answered `NOT_LEADER` for a title that had been withdrawn for over a minute. Another, testing the lists, saw `NOT_LEADER` without a route over HTTPS.

**Cause.** The first routing table opened the UDP ports, and the policy was set after it, so the datagrams that had queued during the start were checked against an empty one. The policy on disk may also be of any age.
The HTTPS listener did not wait for a routing table at all.

**Fix.** The policy is set first, and the ports are read once the control group has confirmed it, or after 3 s, since trackers must serve without that group. Without a routing table, HTTPS answers 503,
and a forwarding tracker ignores a refusal that has no route.

**Cost.** A tracker that starts while the control group is down answers datagrams 3 s later.

**Tests.** `DataPlaneTest.startingTrackerWaitsBrieflyForAConfirmedPolicy` and `HttpsExchangeTest.trackerWithoutARoutingTableGivesNoRefusalWithoutARoute`. Only the audit covers the order of the two calls; it passed with three new seeds.
