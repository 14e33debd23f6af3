# splits-1: a change in DNS stops a healthy cluster

Status: fixed

**Found** by a model testing the fix of [trace-5](trace-5.md). The names of two running trackers were changed ahead of their moves, and every group lost its leader.

**Cause.** That fix ended a healthy connection whenever the resolved address differed, and a seed's name overrides the cluster's address.

**Fix.** Only an address that the node has reported ends a connection. A sibling was older: after such a change, any new connection went to the unused address. Attempts now choose between the two at random.
The name cannot simply lose, since a tracker with an empty disk on a new address may know no member to report to.

**Tests.** `TransportTest.healthyConnectionEndsOnlyAfterLastingChangeOfAddress` and `SeedResolverTest.changeOfNameLeavesTheRunningTrackerReachable` fail without their fixes. Both reproductions pass.
