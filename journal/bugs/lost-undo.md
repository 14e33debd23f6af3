# lost-undo: a restore revoked a user again, silently

Status: open

Found by a model reading the journal, and reproduced in a test. A backup had a revocation that was undone later. After the restore it was in force, and nothing said so.

**Cause.** Followers returned lost revocations, but kept nothing of an undo.

**Fix.** A follower stores the ids of the latest 10,000 revocations that ended, and reports any that is in force again. The trackers list its subject as restored, and `status` warns until the operator repeats the undo or the revocation.

Applying the undo was rejected: a compromised server, or one that had followed a drill, could then end a revocation.

Revocations that only followers have are still dropped, and logged, after a change of `cluster_id` or of all keys. No tracker can authenticate them then, and accepting them would let a leaked key, the usual reason for that change, revoke anyone.

**Cost.** Up to 400 kB in a follower's file. An undo that only followers of release 0.4.0 have seen is not reported.

**Tests.** `RevocationTest.restoreReportsALostUndo`.
