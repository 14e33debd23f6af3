# audit-1: a withdrawal that only stale trackers report does not stop cached playback

Status: open

Found by a model auditing the final code, in 2 of 2 runs. The trackers lost their quorum just after a withdrawal, and the account service reached no tracker or server. Three of six viewers played their caches for the remaining 85 s. At ec8b68cd all stopped within 28 s, so the fix of [peers-5](peers-5.md) caused it.

**Cause.** `TitleGrant.recordReply` sets no deadline for a stale withdrawal if a current tracker accepted the pass in the last 40 s, and never sets one later.

**Not tried.** Set the deadline in every case, late enough for a current tracker to overrule it. The fix of peers-5 stays meanwhile, since that bug needed fewer faults and stopped an available title.

**Test.** `ViewerAccessTest.staleWithdrawalBindsAfterARecentConfirmation` is an expected failure.
