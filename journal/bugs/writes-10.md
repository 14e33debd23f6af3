# writes-10: running servers starve a restore

Status: fixed

Found by a model testing admin writes. With 40,000 titles and 600 modelled followers, `restore` and a withdrawal failed with "the control group is unavailable or busy". Withdrawals succeeded on ec8b68cd, so the costlier merge of [two-losses](two-losses.md) probably made it worse.

**Cause.** Each follower returned the whole catalogue from one comparison. Each batch queued a full transaction, also if all its records were back, and every other write waited behind that queue.

**Fix.** A tracker drops the records that it has, with their history, before the transaction. At most one batch waits for the write lock, and 16 are in memory. Between batches, a follower fetches the changes, skips what others have returned, and learns of withdrawals.

**Measured.** In one run with 600 modelled followers on three shared cores, the restore took 80 s, and the withdrawals during it succeeded. Those followers lack the last change. 3,000 were not tried.

**Tests.** `ConcurrentReturnsTest` and `ReturnedRecordsTest.returnSkipsWhatOthersHaveReturnedAndLearnsOfWithdrawals` fail without the fix. So do `ConcurrentReturnsTest.withdrawalWaitsForAtMostOneReturnedBatch` and `ReturnQueueTest` without the two queues.
