# control-9: rebuilds wait for a tracker with a full disk

Status: fixed

**Found** by a model testing the control group. With one tracker dead and another's disk full, a group still had two voters after 100 s, although a healthy tracker could take it.

**Cause.** Any tracker that reported counted as a target. This one could not save the layout, so it never started the replica, and nothing abandoned the change. An idle replica writes nothing, so none was quarantined.

**Fix.** `DiskProbe` replaces and syncs a 4 KiB file every 2 s. A tracker that fails it is not ready and counts as down, so a change toward it is abandoned.

**The probe was not enough.** Two other triggers stalled in the same way. `UnusableReplicaDetector` now judges each replica by its outcome, and the planner passes over such a tracker for that group for 3 minutes.
- A target that reports but cannot reach the group's leader held both moves; a healthy tracker had no replica after 300 s. A move is now abandoned after 90 s.
- A model testing membership left 256 KiB free. The probe passed, while the replica was quarantined again and again. A replica that keeps failing for the replacement timeout is now rebuilt elsewhere.

**Cost.** Those syncs, and the file `disk-probe`.

**Tests.** `DiskProbeTest`. `ReplicaPlannerTest.rebuildLeavesTargetWhoseDiskFails` fails if the report is ignored. `stalledRebuildMovesToAnotherTarget` and `replicaThatKeepsFailingIsRebuilt` cover the other triggers. The reproduction passes (2 runs).
