# lost-undo: a restore revoked a user again, silently

Status: fixed

Found by a model reading the journal, and reproduced in a test. A backup had a revocation that was undone later. After the restore it was in force, and nothing said so.

**Cause.** Followers returned lost revocations, but kept nothing of an undo.

**Fix.** A follower stores the ids of the latest 10,000 revocations that ended, and reports any that is in force again. The trackers list its subject as restored, and `status` warns until the operator repeats the undo or the revocation.

Applying the undo was rejected: a compromised server, or one that had followed a drill, could then end a revocation.

**After a change of `cluster_id` or of all keys,** followers dropped the revocations that only they had, and logged them. No tracker can authenticate those, and applying them would let a compromised server revoke anyone.
The trackers now [store them as reports](../policy-copies.md), and `status` warns. Each follower enforces its own until the operator repeats, undoes or discards them.

**Cost.** Up to 400 kB in a follower's file. An undo that only followers of release 0.4.0 have seen is not reported. Such a follower also stops enforcing an unverified revocation once it has reported it.

**Tests.** `RevocationTest.restoreReportsALostUndo`, and `ReturnedRevocationTest.followerKeepsARevocationOfARemovedKeyUntilTheOperatorDecides`.
