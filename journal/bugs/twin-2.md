# twin-2: a return to the original disks drops a renumbered title's withdrawal

Status: fixed

Found by a model that tried to break the fix of [ids-1](ids-1.md), which caused it. The trackers had started on empty directories and renumbered a title, which the operator withdrew. Back on their disks, they offered it again.

**Cause.** Without a restore, the renumbering counted as another cluster's, and the whole record was rejected.

**Fix.** A withdrawal of the title since its renumbering applies to the name. An undo reverses it, if it was a second cluster's.

**Limit.** A deletion or an undo under the new id is still lost ([K7](K7.md)). Deleting the imported titles is what the operator of a second cluster would do.

**Test.** `ReusedIdsTest.withdrawalUnderANewIdOutlastsARollbackButNotAnUndo` fails without the fix.
