# K1: a removal and an emptied disk lose an acknowledged map

Status: fixed

**Found** by a model reading the journal, and reproduced by one testing maps. A firewall kept a version on trackers 1 and 2. Tracker 1 was removed, tracker 2's disk was emptied, and no copy remained.

**Cause.** Maps are outside Raft: a push reaches a majority of the members of that moment, and a change of members ignored them.

**Fix.** A node becomes `removed` only when a majority of the remaining members report the committed version, in a transaction that also reads `maps/head`. A push commits only for the members that it staged for.
Either half alone races with the other. If no tracker has the version, the removal proceeds, because waiting would save nothing. A tracker on a new disk is not ready until it has the map.

**Cost.** `node remove` waits for as long as the others cannot copy the map; their `HEALTH` says "has map version 0 of 1". In the reproduction it therefore waits for the whole firewall, which first looked like a new hang.

**Tests.** `ReplicaPlannerTest.removalWaitsUntilMajorityOfRemainingMembersHasMap` fails without the condition. In the reproduction, all three trackers end with the version (2 runs).
