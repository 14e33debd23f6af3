# founding-5: a merge drops a replaced title's retention

Status: fixed

**Found** by a model testing the merge of [control-1](control-1.md). The old title was deleted 6 s after a server got its successor, not 60 s.

**Cause.** My merge copied only the records.

**Fix.** It also copies each title's retention, its time of first service, its publication and the decisions on its name.

**A regression (disks-3).** A concurrent change split the method that copies those, and my call lost half of it for some minutes. The test caught that. A tester also noted, by reading, that batches of 200 names could exceed a log entry, as in [disks-2](disks-2.md).
They are now sized by records, without a test of that size; one name's records still share a transaction.

**Test.** `SecondFoundingTest.repeatedMergeKeepsIdsAndStatesOfBothFoundings`.
