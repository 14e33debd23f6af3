# feeds-2: a refused second process forms a quorum after a pause of the first

Status: fixed

**Found** by a model testing maps under faults. The [second process](duplicate-node-id.md) took node 3's id during a 6 s pause, and the first kept its replicas. Both sides of a partition then acknowledged a map version 2.

**Cause and fix.** Those of [titles-5](titles-5.md), which has the test. The second process still takes the id; the first counts in no quorum until that one stops, and then rejoins. The reproduction passes (one run).
