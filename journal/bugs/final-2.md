# final-2: a returned withdrawal misses an intermediate title

Status: open

Found by a model testing the fix of history-7, in 3 of 3 runs. In the setting of [final-1](final-1.md), A is replaced by B and B by C. A and C are then withdrawn, but a viewer that knows B's id still gets a pass and its pieces.

**Cause,** by reading. `mergeCurrentRecord` passes the withdrawal to the name's current record only.

No fix has been tried. **Expected failure:** `ControlBackupTest.returnedWithdrawalReachesEveryReplacement`.
