# runbook-1: a restore revives a replaced title, and shortens its retention

Status: fixed

Found by a model following the runbook, in 2 of 2 runs. After the backup, a title was replaced with `--keep-hours 720` and withdrawn. After the restore, the replaced id played again, and its deletion came 696 hours earlier.

**Cause.** Followers return the successor first. Merging it marked the backup's record as replaced, with the default retention and the time as its version, which outranked the real record.

**Fix.** That of [final-1](final-1.md). An inferred replacement adds 1 to the version and an operator's adds 10, so the real record wins.

**Sibling.** A withdrawal or undo before the followers' return overwrote the real record. They now return it first, as in [titles-3](titles-3.md), and the catalogue keeps its retention (`ControlBackupTest.laterWithdrawalKeepsTheRetentionOfALostReplacement`).

**Tests.** `ControlBackupTest.returnedReplacementKeepsItsRetention` and `returnedWithdrawalKeepsTheRetentionOfALaterReplacement`, written with the fix, and `RestoreModelTest`, which failed before. The reproduction passes.
