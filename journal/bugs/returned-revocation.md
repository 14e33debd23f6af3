# returned-revocation: a returning server revokes a user again after an acknowledged undo

Status: open

Found by a model [testing the operator's tools](../testing-operations-0.5.md). A user was revoked after the last backup, and the trackers were lost while a server that had stored the revocation was down. After the restore, the operator repeated the revocation, and later ran `subject revoke --undo`. When the server returned, the user was revoked again.

The undo was acknowledged by the restored cluster and never lost, so an earlier write took effect after a later one to the same subject. `status` warns that a revocation is in force again.

**Cause.** `Revocations.undoRevocation` leaves tombstones only for the ids that the table has. The lost revocation has another id, so `restoreRevocations` finds no tombstone for it. It does not check whether the subject has been written since the restore.

**Fix.** An undo stores, for its subject, the trackers' latest cold start or epoch, and a revocation's id names the one that it was written in. An undo of the current start follows every revocation of another, so such a revocation gets a tombstone when it returns. Letting every undo win was rejected: one in the backup precedes a lost revocation.

That rule failed if all trackers restarted between the undo and the follower's return. Starts are now also compared: a revocation takes at least the start of its subject's latest undo, so one with a lower start cannot have followed that undo, whatever the clocks say.

**Open.** The revocation still wins, with the warning, if the trackers have restarted and either release 0.4.0 wrote it, or the restored trackers' clocks were behind the lost trackers' start. Both orders are then possible, and refusing a user can be undone.

**Tests.** `ReturnedRevocationTest`, `restore/returning_server_reverts_undo`. The expected failure is `undoAndARestartOutlastARevocationOfTheEarlierRelease`.
