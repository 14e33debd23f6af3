# probe-5: a cut-off account service misses an undo if the server that knew the withdrawal dies

Status: open

Found by a model testing partitions. Server 1 told the service of a withdrawal and died. After the undo, the service answered 410 for as long as it was cut off from the trackers, although server 2 knew of the undo.

**Cause.** Only the server that gave the 410 can lift it ([K22](K22.md)). Another's 404 may mean that it has missed the withdrawal.

**Not tried.** It was found half an hour before the last change. Servers' answers would need the record's version. Without it, lifting the refusal would deliver withdrawn titles. A client prefers any current service, and a restart of this one clears the refusal.

**Test.** `WithdrawalProbeTest.undoCountsAfterTheServerThatKnewTheWithdrawalHasDied` is an expected failure.
