# leases-3: a restarted tracker that missed an undo ends playback

Status: fixed

Found by a model testing the fix of [audit-1](audit-1.md), which caused it. One tracker was down during an undo, and started when the other two died. All 4 viewers stopped 38 s later.

**Cause.** A withdrawal's age restarts with the process, so it looked newer than every confirmation. The fix's author had accepted that as a cost.

**Fix.** The refusal also carries the version of the title's record, and a descriptor that of the account service's. A higher one in the descriptor proves the undo, also to a viewer that never reached a current tracker ([peers-5](peers-5.md)).

**Cost.** One optional key in the descriptor. With an account service that omits `state_version`, only the age decides.

**Test.** `ViewerAccessTest.onlyALaterStateVersionOverrulesAStaleWithdrawal` failed without the viewer's part.
