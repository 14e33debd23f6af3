# maps-21: following stopped while the control leader could not store the map

Status: fixed

Found by a model testing maps and ALTO. With 1 MB free on the leader, no version appeared in 90 s, and `status` exited with 0.

**Cause.** Only the control leader follows, and a map problem was reported only once the head was ahead, which it never got.

**Fix.** A failure to store a candidate is reported as a map problem for 35 s. The controller moves leaderships off such a tracker; once its successor publishes, the missing head keeps it unready.

**Failed attempt.** Reporting the problem alone left the reproduction failing: a leader at the same version as the others stayed eligible. `ClusterView` now prefers trackers without a map problem.

**Test.** `ReplicaPlannerTest.trackerThatCannotStoreNextMapLeadsNothing`, `MapReplicationTest.trackerThatCannotStoreAMapReportsThatAndPassesThePushOn`.
