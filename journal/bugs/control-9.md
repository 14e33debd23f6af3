# control-9: rebuilds wait for a tracker with a full disk

Status: fixed

**Found** by a model testing the control group. With one tracker dead and another's disk full, a group still had two voters after 100 s, although a healthy tracker could take it.

**Cause.** Any tracker that reported counted as a target. This one could not save the layout, so it never started the replica, and nothing abandoned the change. An idle replica writes nothing, so none was quarantined.

**Fix.** `DiskProbe` replaces and syncs a 4 KiB file every 2 s. A tracker that fails it is not ready and counts as down, so a change toward it is abandoned. A timeout on changes was rejected, since the planner would pick the same target again.

**Cost.** Those syncs, and the file `disk-probe`.

**Tests.** `DiskProbeTest`. `ReplicaPlannerTest.rebuildLeavesTargetWhoseDiskFails` fails if the report is ignored. The reproduction passes (2 runs).
