# moves-2: reads during a merge lack the second founding's writes

Status: fixed

**Found** by a model testing my merge without a quorum for [control-1](control-1.md). For about 1 s, confirmed reads lacked acknowledged titles, and the map version fell from 3 to 1.

**Cause.** The founders rejoined before their table was merged.

**Fix.** I removed that merge. The first cluster needs a quorum, and commits the table before any tracker rejoins. The maps are still merged after the rejoin, and reads of them wait for that.

**Test.** `MembershipFaultTest.secondFoundingIsReportedAndRefusesWrites` and `mapRequestsWaitForTheMergeOfTheMaps`.
