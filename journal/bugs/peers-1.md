# peers-1: a server that polls only a stale tracker serves a withdrawn title

Status: fixed

Found by a model that tried to break the fix of [delivery-2](delivery-2.md). The server reached every datagram port, but only the admin port of a tracker that was cut off. It still served after 102 s.

**Cause.** The fallback began only when no tracker answered, and a stale answer counted.

**Fix.** It begins whenever the catalogue is not current.

**Cost.** While the control group has no quorum, every server sends its 5 probes a second.

**Sibling.** Such a server also believed a stale tracker that had missed an undo. It now keeps the highest version of each title. Test: `WithdrawalFallbackTest.staleTrackerDoesNotReverseAnUndo`.

**Test.** `WithdrawalFallbackTest.shardsAreAskedWhileOnlyAStaleTrackerAnswers` fails without the fix.
