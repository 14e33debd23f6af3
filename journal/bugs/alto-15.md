# alto-15: following stopped while the control leader could not send maps

Status: fixed

Found by a model testing maps and their connectors. Only its connections to the other admin listeners failed. No version appeared in 75 s, and `status` exited with 0.

**Cause.** The fix of [maps-21](maps-21.md) reported only a failure of the local disk.

**Fix.** It is also a map problem if the control group answers but no other admin listener does, so the leaderships move. Reporting every missed majority would blame a healthy tracker for the others' full disks.

**Test.** `MapReplicationTest.trackerThatReachesOnlyTheControlGroupReportsThat` failed before the fix.
