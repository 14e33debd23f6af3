# trace-5: a tracker keeps calling a replaced process

Status: fixed

**Found** by a model that checked a record of requests against the promises. Tracker 3 froze, was replaced on another address, and resumed during the partition {1, old 3}, {2, new 3}.
Tracker 1 still called the old process 70 s after the partition, and the cluster was not ready until that process stopped.

**Cause.** An address was resolved only to connect. The connection to the old process stayed healthy, and so outlived the change of address.

**Fix.** A connection ends once the address that the node itself reported has differed for 4 s (`Link`). My first version also followed DNS, which caused [splits-1](splits-1.md).

**Rejected, by reading.** Ending it at once: a resumed process announces its address until it learns of its replacement. All members might turn to it, and it would then find no rival, and take the id back.

**Test.** `TransportTest.healthyConnectionEndsOnlyAfterLastingChangeOfAddress` fails without the fix. Both variants of the reproduction pass (one run each).
Under random partitions and restarts, two of three runs stayed degraded after tracker 1 had restarted with the old address in its `seeds`. With `seeds` corrected, as the runbook requires, both passed.
