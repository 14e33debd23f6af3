# runbook-4: after a restore, a name goes back to the title that it replaced

Status: open

Found by a model that followed the runbook. A server that had missed a replacement started first after the restore, and the trackers located the name as the replaced title.

**Cause.** The restore did not adopt the marks of [catalogue-14](catalogue-14.md), although the backup has them.

**Fix.** It copies `titles/served/` before the records.

**Sibling.** A mark from after the backup was lost. Every follower now stores it in the record's history ([two-losses](two-losses.md)), and returns it with a lost successor. Test: `ControlBackupTest.returnedSuccessorIsKnownToHaveBeenServed`.

**Limit.** Until a follower that saw the replacement is back, nothing that runs knows of it. A backup from between a successor's registration and its first location needs one of that title's servers.

**Test.** `ServerOperationTest.restoredNameDoesNotReturnToAReplacedTitle` fails without the fix.

**Since the merging was removed.** An account service with the lost replacement keeps giving the name to the successor, and reports it as [diverged](../follower-copies.md); an import makes it the trackers' title again. `LocationOutageTest.nameKeepsADivergedSuccessorUntilItIsDiscarded` fails if the service asks by name. The limit stays and cannot be removed: while every process that saw the replacement is down, the running ones are in the same state as if it had never happened.

**Names with 16 lost writes.** The record's 16 write ids no longer reached the trackers' record, so the import took it for a fork. An id now has its control leader's term and its sequence. A term has one history, so an id stands for the earlier ones of its term, and a full list drops those first (`WriteIds`).
Comparing versions was rejected: a history that forked earlier and wrote later would overwrite a withdrawal. An id takes about 22 characters instead of 13. Tests: `LateReportTest.nameWithSixteenLostWritesIsImported` and `manyLostWritesInThreeTermsAreImportedUnlessTheyForkedEarlier`.

**Open.** Lost writes to one name in 16 different terms still displace the trackers' id, and the import prints the commands instead. An unbounded list would grow on every follower with each election between two nightly publications. `LateReportTest.nameWithLostWritesInSixteenTermsIsImported` is an expected failure.
