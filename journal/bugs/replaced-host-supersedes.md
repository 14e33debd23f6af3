# replaced-host-supersedes: a replaced host that boots quarantines its replacement's replicas

Status: open

Found by a model [testing the tracker's core](../testing-core-0.5.md). Node 3 was moved to a new host with an empty disk, and the dead host booted again with its data.
All replicas of the replacement were quarantined as superseded for 3 s, and its shards held elections. [titles-5](titles-5.md) says that a mistaken second process must not disable a healthy tracker.

**Cause.** The old host's stored layout has its own addresses, so `DuplicateIdDetector.checkNodeId` finds no problem. That result outlasts the arrival of the current layout, until the next check.
`ControlPlane.applyState` starts the replicas meanwhile, and their surveys supersede the replacement's. If no member answers at the start, the stored layout alone permits that. Nothing stops the replicas once the duplicate is known.

**Test.** `control/replaced_host_disables_replacement`, and its variant `late_network`.
