# restore-5: returned records undid a later withdrawal or deletion

Status: fixed

Found by a model testing backup and restore. After a restore, two names were withdrawn and deleted. A server then returned their lost replacements, and both played.

**Cause.** A returned record took the name with its own state.

**Fix.** A withdrawal, undo or deletion is stored by name, with its time. A returned record that is older takes that state. After a deletion it is only withdrawn: a registration has no time, so its order is not certain enough to destroy files. Decisions from before a forced recovery do not count, since they precede what it lost; a repeated restore keeps them.

**Sibling.** Withdrawing a title that the backup already had as withdrawn wrote nothing, so a returned undo won. Every decision now writes a new version.

**Cost.** Until the fix of [final-1](final-1.md), a title under an earlier deleted name returned as withdrawn after a rollback of disks.

**Later finds.** [delivery-8](delivery-8.md), [history-6](history-6.md), [history-7](history-7.md).

**Tests.** `ControlBackupTest.returnedReplacementDoesNotReverseALaterDecision` and `returnedUndoDoesNotReverseALaterWithdrawalThatChangedNothing` fail with the decisions ignored. Its reproduction held in 3 of 3 runs.
