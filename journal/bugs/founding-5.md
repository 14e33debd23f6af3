# founding-5: a merge drops a replaced title's retention

Status: fixed

**Found** by a model testing the merge of [control-1](control-1.md). The old title was deleted 6 s after a server got its successor, not 60 s.

**Cause.** My merge copied only the records.

**Fix.** It also copies each title's retention, its time of first service, its publication and the decisions on its name.

**Test.** `SecondFoundingTest.repeatedMergeKeepsIdsAndStatesOfBothFoundings`.
