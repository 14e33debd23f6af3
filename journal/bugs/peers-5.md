# peers-5: a tracker that missed an undo ends the playback of an available title

Status: open

Found by a model testing peers and the SDK. A follower was cut off between `withdraw-title` and its `--undo`. When the shard's leader was killed, 8 of 8 viewers reached that follower and stopped with `TitleWithdrawnException`.

**Cause.** The tracker refused from a policy of any age without saying so, and the viewer took any such refusal as final.

**Fix.** The refusal is flagged as stale. The viewer treats it as a lost reply and asks the account service. It stops if that refuses or fails. It also stops after 30 s unless a current tracker has accepted its pass since the withdrawal ([audit-1](audit-1.md)), because the account service may itself have missed a withdrawal.

**A failed attempt.** With the viewer's part alone, 7 or 8 of 8 still stopped, since the account service passed on the same tracker's 410. It now prefers its own record of a changed title, after polling the catalogue.

**Cost.** A real withdrawal that only a stale tracker reports binds seconds later. A viewer that never reached a current tracker stopped wrongly until the fix of [leases-3](leases-3.md). For servers, see [peers-1](peers-1.md).

**Tests.** `ViewerAccessTest.currentTrackerOverrulesTheWithdrawalOfAStaleOne`, `LocationOutageTest.trackerThatMissedAnUndoWithdrawsNothing` and `DataPlaneTest.withdrawalFromAnUnconfirmedPolicyIsFlagged`. In one run of the reproduction, none of 8 viewers stopped.

## The last case

A viewer that reached neither a current tracker nor a current account service still stopped, although a server within its reach had applied the undo, and would have served it.

**Fix.** After a stale tracker's refusal, the viewer asks up to 8 of the descriptor's servers for the piece after the title's last. That takes no slot, and the 404 has the version of the server's record. A version above the withdrawal's proves the undo.
A stale account service's 410 has no version, so only a server that a current tracker confirmed within 11 s overrules it, and the viewer checks again every 15 s. Reading the version from ordinary piece responses was rejected: a viewer that plays from its cache sends no request.

**What no design can fix.** Suppose that no party within the viewer's reach has seen the undo. Everything that the viewer observes is then the same as in a run without the undo, in which it must stop within 60 s, because it reaches a tracker. So it must stop in both.
The same holds for opening a title through an account service that has not seen the undo: the viewer has neither a pass nor a server's address.

**Tests.** `ViewerAccessTest.onlyAServerWithALaterUndoOverrulesAStaleTracker` and `onlyACurrentServerOverrulesOnlyAStaleAccountService`. The cases in which playback must go on fail without the probe. `RevocationLimitsTest.titleOpensAfterAnUndoThatNobodyWithinReachHasSeen` is the expected failure.
