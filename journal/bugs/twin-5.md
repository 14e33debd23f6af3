# twin-5: a second founding accepts writes after contact if its leader was removed from the first

Status: fixed

Found by a model testing [fork-4](fork-4.md), in one run. The first cluster had removed two of the three emptied founders, so the foundings stay apart, as [control-1](control-1.md) describes.
The second still accepted writes 50 s after contact, and its leader showed `ready`. The repair by hand discards those writes.

**Cause.** Only a leader that the other founding has called refuses writes, and the first cluster never calls a removed node.

**Fix.** A second founding needs [`cluster init`](../explicit-founding.md#leftover-trackers). If two then meet, every member reports the contact to its control leader, and both refuse admin writes.

**Test.** `ClusterInitTest.leftoverTrackerKeepsItsDataAndIsReportedUntilItStops` fails without the refusal.
