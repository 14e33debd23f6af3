# twin-1: a restore admits a second cluster's title from before the backup

Status: fixed

Found by a model that tried to break the fix of [ids-2](ids-2.md), which caused it. Staging had production's keys and `cluster_id`, and had published under the same name and id. Production was then backed up and restored. After a server's visit, staging's title replaced production's.

**Cause.** The lost period started at the backup's last write to a title, which may be long before the backup.

**Fix.** A backup stores its time, and the period starts then.

**Limit.** A second cluster's publication between a backup and its restore still replaces the title, as it does if its id is free. It equals a lost one, as in [history-8](history-8.md). For an earlier release's backup, or a tracker's directory, the period still starts at the last write.

**Test.** `ReusedIdsTest.publicationBetweenTheLastWriteAndTheBackupLeavesTheNameAlone` fails without the fix.
