# disks-2: a backup with many titles for each name cannot be restored

Status: fixed

Found by a model testing disks, minutes after the fix of [titles-2](titles-2.md) had caused it. With 200 names of 45 titles each, `restore` failed: a log entry exceeded 4 MiB.

**Cause.** That fix counted names for each transaction instead of records.

**Fix.** A transaction has 500 records again, grouped by name. The one with a name's last record adopts its decisions. A merge no longer reads the name's deleted titles.

**Test.** `ControlBackupTest.restoreDividesANameWithManyTitlesAmongTransactions` fails without the fix. The reproduction passes.
