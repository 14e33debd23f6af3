# delivery-6: after a rotation and a restore, `--undo` and `publish` cannot revive a title

Status: open

Found by a model testing the fixes of titles and servers. It was caused by the fix of [operator-3](operator-3.md). Followers enforced a withdrawal and a deletion that the trackers had rejected. `--undo` and `publish` exited with 0, and the titles stayed refused.

**Cause.** Such a record yielded only to a newer one. Nothing is newer than a deletion, and an undo of an available title wrote no version.

**Fixed: `--undo`.** A rejected deletion binds as a withdrawal, so viewers' errors name a state that the operator can undo. Any later version of the title ends it, and the follower then drops the record, so that the old key's return cannot delete the revived title. An undo always writes a version.

**Open: `publish` alone does not revive the deleted title,** and exits with 0. Viewers get "withdrawn" until `--undo`. A version for each repeated registration would also lift rejected withdrawals. Not enforcing deletions would let a server that missed one play the title again. Test: `ServerOperationTest.publishingRevivesATitleWhoseDeletionWasLostWithItsKey`.

**Test** of the fix: `ReturnedRecordsTest.withdrawalUnderARemovedKeyBindsUntilALaterDecision`.
