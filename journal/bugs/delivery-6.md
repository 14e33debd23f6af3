# delivery-6: after a rotation and a restore, `--undo` and `publish` cannot revive a title

Status: fixed

Found by a model testing the fixes of titles and servers. It was caused by the fix of [operator-3](operator-3.md). Followers enforced a withdrawal and a deletion that the trackers had rejected. `--undo` and `publish` exited with 0, and the titles stayed refused.

**Cause.** Such a record yielded only to a newer one. Nothing is newer than a deletion, and an undo of an available title wrote no version.

**Fixed: `--undo`.** A rejected deletion binds as a withdrawal, so viewers' errors name a state that the operator can undo. Any later version of the title ends it, and the follower then drops the record, so that the old key's return cannot delete the revived title. An undo always writes a version.

**Fixed: `publish`.** Trackers note the version of a deletion that they cannot verify. A later publication, before or after the follower's return, raises the title's version above it, as in [history-6](history-6.md). The unverified record changes no state.

**Rejected.** A version for each repeated registration would also lift rejected withdrawals. Not enforcing deletions would let a server that missed one play the title again.

**Tests.** `ReturnedRecordsTest.withdrawalUnderARemovedKeyBindsUntilALaterDecision` for `--undo`. `ControlBackupTest.publicationSupersedesOnlyTheDeletionOfARemovedKey` and `ServerOperationTest.publishingRevivesATitleWhoseDeletionWasLostWithItsKey` failed without the second fix; the latter has since been given time for the server's next poll. On real processes, both orders failed before and now pass.
