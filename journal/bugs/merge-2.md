# merge-2: a removed tracker takes over a new cluster

Status: fixed

**Found** by a model testing my merge without a quorum for [control-1](control-1.md). A removed tracker started with its old disk. The new cluster joined it, and a deleted title returned.

**Cause.** One stale table was enough to seal another founding.

**Fix.** I removed that merge. The first cluster needs a quorum, and commits the table before any tracker rejoins.

**Test.** `MembershipFaultTest.secondFoundingIsReportedAndRefusesWrites`.
