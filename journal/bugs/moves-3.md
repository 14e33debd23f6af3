# moves-3: a write during a merge aborts it for good

Status: fixed

**Found** by a model testing my merge without a quorum for [control-1](control-1.md). After a concurrent registration, 40 of 40,003 titles remained.

**Cause.** The founders rejoined before their table was merged, so a new title could conflict with it.

**Fix.** I removed that merge. The first cluster needs a quorum, and commits the table before any tracker rejoins.

**Test.** `MembershipFaultTest.secondFoundingIsReportedAndRefusesWrites`.
