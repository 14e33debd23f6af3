# replaced-host-supersedes: a replaced host that boots quarantines its replacement's replicas

Status: fixed

Found by a model [testing the tracker's core](../testing-core-0.5.md). Node 3 was moved to a new host with an empty disk, and the dead host booted again with its data.
All replicas of the replacement were quarantined as superseded for 3 s, and its shards held elections. [titles-5](titles-5.md) says that a mistaken second process must not disable a healthy tracker.

**Cause.** The old host's stored layout has its own addresses, so `DuplicateIdDetector.checkNodeId` finds no problem. That result outlasts the arrival of the current layout, until the next check.
`ControlPlane.applyState` starts the replicas meanwhile, and their surveys supersede the replacement's. If no member answers at the start, the stored layout alone permits that. Nothing stops the replicas once the duplicate is known.

**Fix.** A process owns its node id only if a confirmed layout describes it, or if a member has just answered and none reaches another process. Until then its replicas run but survey nobody, and it announces no address that would replace another. See [stored layouts](../stored-layouts.md).

**Cost.** Without a control leader, a restarted tracker's surveys wait for that check: up to 2.5 s if a member's host is silent.

**Tests.** `control/replaced_host_disables_replacement` in both variants, and `NodeAnnouncerTest.storedLayoutDoesNotGiveAReplacedProcessItsNodeId`.
