# withdrawal-backlog: a withdrawal waited behind the changes of a whole library

Status: fixed

Found by a model testing the limits. A server that reached the trackers only by datagram went on serving a withdrawn title for about 200 s, because the library of 40,000 titles had just been replaced.

**Cause.** Such a server reads the changes in their order, 400 a second. The replacement had put 80,000 before the withdrawal. A server that [waits for a download slot](../followers-downloads.md) uses the same path.

**Fix.** While it has a backlog, a server also asks once a second for withdrawals and deletions alone. Commands make those one name at a time, so they cannot pile up. The expiry of replaced titles is not among them.
Reading faster was rejected: 3,000 servers would need 2.4M pages within the minute.

**Cost.** One more datagram a second from a server with a backlog. A tracker of 92c502a9 answers that query with all changes, so the fix needs both sides upgraded. An undo still waits for its turn.

**Tests.** `WithdrawalFallbackTest.withdrawalOvertakesTheChangesOfAWholeLibrary`, `CataloguePollTest.withdrawalLogHasCommandsButNoReplacementOrExpiry` and `catalogue/replaced_library_delays_withdrawal`.
