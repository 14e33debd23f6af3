# splits-4: one ALTO stream made every backup of a large map fail

Status: fixed

Found by a model that tried to break the fix of [answers-8](answers-8.md), whose regression it is. With 6,000 PIDs, a feed, 2 GB and a change every 2.5 s, five of five backups failed.

**Cause.** One prompt stream holds two versions, which was the whole budget. I had seen that case, and wrongly judged two changes during one backup to be rare.

**Fix.** A backup that starts alone is outside the budget.

**Test.** `MapReplicationTest.slowBackupsDoNotEachKeepAVersion` now expects the second backup to end and the first to continue, and failed before the fix.
