# merge-1: an interrupted merge reorders writes

Status: fixed

**Found** by a model testing my merge without a quorum for [control-1](control-1.md). The founders restarted while the only other tracker was down, and founded a third cluster. An older write then replaced a later one.

**Cause.** The second founding's table was still unmerged, and a merge does not keep the times of the writes that it copies.

**Fix.** I removed that merge. The first cluster needs a quorum, and commits the table before any tracker rejoins.
The third founding remained possible, since the id to join was only in memory. A tracker without a layout now reads it from the seal in its discarded data, and founds nothing.

**Test.** `MembershipFaultTest.secondFoundingIsReportedAndRefusesWrites` has the refusal without a quorum. `InterruptedRejoinTest` has the restart, and fails if the seal is not read.
