# final-2: a returned withdrawal misses an intermediate title

Status: fixed

Found by a model testing the fix of history-7, in 3 of 3 runs. In the setting of [final-1](final-1.md), A is replaced by B and B by C. A and C are then withdrawn, but a viewer that knows B's id still gets a pass and its pieces.

**Cause.** `mergeCurrentRecord` passed the withdrawal to the name's current record only.

**Fix.** That of final-1: every title that was published after the returned record inherits its state.

**Test.** `ControlBackupTest.returnedWithdrawalReachesEveryReplacement` failed before, as did the reproduction on real processes.
