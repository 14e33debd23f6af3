# peers-5: a tracker that missed an undo ends the playback of an available title

Status: fixed

Found by a model testing peers and the SDK. A follower was cut off between `withdraw-title` and its `--undo`. When the shard's leader was killed, 8 of 8 viewers reached that follower and stopped with `TitleWithdrawnException`.

**Cause.** The tracker refused from a policy of any age without saying so, and the viewer took any such refusal as final.

**Fix.** The refusal is flagged as stale. The viewer treats it as a lost reply and asks the account service. It stops if that refuses or fails. It also stops after 30 s unless a current tracker has accepted its pass since the withdrawal ([audit-1](audit-1.md)), because the account service may itself have missed a withdrawal.

**A failed attempt.** With the viewer's part alone, 7 or 8 of 8 still stopped, since the account service passed on the same tracker's 410. It now prefers its own record of a changed title, after polling the catalogue.

**Cost.** A real withdrawal that only a stale tracker reports binds seconds later. A viewer that never reached a current tracker stopped wrongly until the fix of [leases-3](leases-3.md). For servers, see [peers-1](peers-1.md).

**Tests.** `ViewerAccessTest.currentTrackerOverrulesTheWithdrawalOfAStaleOne`, `LocationOutageTest.trackerThatMissedAnUndoWithdrawsNothing` and `DataPlaneTest.withdrawalFromAnUnconfirmedPolicyIsFlagged`. In one run of the reproduction, none of 8 viewers stopped.
