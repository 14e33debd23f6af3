# repeated-revocation-sequence: a lost undo ended a later revocation

Status: fixed

Found by a model [testing the fixes of access](../testing-access-fixes.md); new since release 0.4.0. A user was revoked and released after the last backup, and revoked again after the restore. A server that had been down since before the restore returned during an outage of the trackers. The account service took its undo, and granted the user. An account service that had missed the restore likewise ignored the revocation on its server.

**Cause.** Without trackers, followers order revocations and undos by their sequence, which counted writes, and so began again at the backup's value.

**Fix.** A write's sequence is at least the tracker's time in milliseconds. Raising it to the highest that a follower reports would miss the follower that is down.

**Cost.** `sequence` no longer counts writes. The order across a restore relies on the trackers' clocks agreeing within the time that the restore takes.

**Tests.** `ReturnedRevocationTest.writeAfterARestoreHasAHigherSequenceThanTheLostOnes`, `access/lost_history_overrules_revocation` and its variant.
