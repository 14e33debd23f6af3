# runbook-4: after a restore, a name goes back to the title that it replaced

Status: fixed

Found by a model that followed the runbook. A server that had missed a replacement started first after the restore, and the trackers located the name as the replaced title.

**Cause.** The restore did not adopt the marks of [catalogue-14](catalogue-14.md), although the backup has them.

**Fix.** It copies `titles/served/` before the records.

**Limit.** For a successor that was first served after the backup, no mark exists. Until one of its servers is back, it counts as an interrupted replacement, except at account services that remember it.

**Test.** `ServerOperationTest.restoredNameDoesNotReturnToAReplacedTitle` fails without the fix.
