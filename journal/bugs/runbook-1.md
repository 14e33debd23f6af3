# runbook-1: a restore revives a replaced title, and shortens its retention

Status: fixed

Found by a model following the runbook, in 2 of 2 runs. After the backup, a title was replaced with `--keep-hours 720` and withdrawn. After the restore, the replaced id played again, and its deletion came 696 hours earlier.

**Cause.** Followers return the successor first. Merging it marked the backup's record as replaced, with the default retention and the time as its version, which outranked the real record.

**Fix.** That of [final-1](final-1.md). An inferred replacement adds 1 to the version and an operator's adds 10, so the real record wins.

**Limit.** A withdrawal or undo between the restore and the followers' return supersedes the real record. The replaced title is then kept for a day from that return.

**Tests.** `ControlBackupTest.returnedReplacementKeepsItsRetention` and `returnedWithdrawalKeepsTheRetentionOfALaterReplacement`, written with the fix, and `RestoreModelTest`, which failed before. The reproduction passes.
