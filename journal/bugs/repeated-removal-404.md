# repeated-removal-404: a repeated removal from a policy set is refused although it took effect

Status: fixed

Found by a model [testing the tracker's core](../testing-core-0.5.md). A client that loses a response may repeat the write with the same headers. For the unblocking of an offline peer, the repetition got 404, "no tracker knows a server or peer with id".
So did the removal of a drained PID that had left the map. The operator is told that the id is wrong, although the policy has changed.

**Cause.** `PolicyRoutes.addSetRoutes` validates the element before `WriteGuard` recognizes the repetition. `parseSourceId`, `parseMapName` and `parseTitleName` accept an unknown element only while it is in the set.

**Fix.** Before a 404, the route checks whether this request has already committed. That covers additions too, such as of a PID that has since left the map.

**Cost.** One round of the control group for each such 404.

**Tests.** `control/repeated_unblock_is_refused`.
