# founding-1: a second founding's maps replace the first's

Status: fixed

**Found** by a model testing the merge of [control-1](control-1.md). An old backup was restored to the second cluster. After the runbook's repair, the first served the backup's costs.

**Cause.** Maps travel over the admin API, which compared no founding ids, and a tracker adopts any higher version.

**Fix.** Each request between map replicas has the sender's founding id, and a tracker of another founding answers 421.

**Test.** `CandidateRelayTest.trackerOfAnotherFoundingGetsNoVersion`.
