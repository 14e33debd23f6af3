# audit-1: a withdrawal that only stale trackers report does not stop cached playback

Status: fixed

Found by a model auditing the final code, in 2 of 2 runs. The trackers lost their quorum just after a withdrawal, and the account service reached no tracker or server. Three of six viewers played their caches for the remaining 85 s. At ec8b68cd all stopped within 28 s, so the fix of [peers-5](peers-5.md) caused it.

**Cause.** `TitleGrant` set no deadline for a stale withdrawal if a current tracker had accepted the pass in the last 40 s. It could not tell whether that acceptance came before the withdrawal or after an undo.

**Fix.** The refusal's unused stamp now says for how long the tracker's set of withdrawals has been unchanged. Only an accepted exchange that was sent over 11 s after that overrules it. Otherwise the deadline is always set, and for a viewer that was playing it is at most 50 s after the withdrawal. A deadline alone was rejected without a run: it would bring peers-5 back for any outage longer than the deadline.

**Cost.** A tracker's restart resets the age, which caused [leases-3](leases-3.md).

**Tests.** `ViewerAccessTest.staleWithdrawalBindsAfterARecentConfirmation` was an expected failure. `staleWithdrawalThatIsReportedLateBindsWithin60SecondsOfIt` and `DataPlaneTest.ageOfAWithdrawalCountsFromItsArrival` are new. The refusal in `currentTrackerOverrulesTheWithdrawalOfAStaleOne` got an age, and its wait went from 31 to 61 s. In one run of the reproduction, all six viewers stopped after 52 to 53 s. That of peers-5 stopped none, also with an outage of 80 s.
