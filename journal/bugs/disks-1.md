# disks-1: members that restart forget a frozen tracker

Status: fixed

**Found** by a model testing the fix of [titles-5](titles-5.md). Trackers 1 and 2 restarted while 3 was frozen, and only then was it replaced. The quorum split as before.

**Cause.** I stored the incarnations only when one was superseded. After the restart, the replacement's survey had nothing to supersede.

**Fix.** Each new or changed entry is stored.

**Test.** `RecoveryTest.replacedReplicaThatStillRunsFormsNoQuorum` waits for the file before any replacement.
