# withdrawal-backlog: a withdrawal waited behind the changes of a whole library

Status: fixed

Found by a model testing the limits. A server that reached the trackers only by datagram went on serving a withdrawn title for about 200 s, because the library of 40,000 titles had just been replaced.

**Cause.** Such a server reads the changes in their order, 400 a second. The replacement had put 80,000 before the withdrawal. A server that [waits for a download slot](../followers-downloads.md) uses the same path.

**Fix.** While it has a backlog, a server also asks once a second for withdrawals and deletions alone. Commands make those one name at a time, so they cannot pile up. The expiry of replaced titles is not among them.
A server of 92c502a9 does not ask so, and still served the title for 236 s. Every page of a backlog therefore also has the 10 latest withdrawals. It misses one only if ten more follow before it gets a page.
Reading faster was rejected: 3,000 servers would need 2.4M pages within the minute.

**Cost.** One more datagram a second from a server with a backlog. A backlog takes up to a tenth longer. The fix needs upgraded trackers. An undo still waits for its turn.

**Tests.** `WithdrawalFallbackTest.withdrawalOvertakesTheChangesOfAWholeLibrary` and `pagesOfABacklogHaveTheLatestWithdrawalAndEveryChange`, `CataloguePollTest.withdrawalLogHasCommandsButNoReplacementOrExpiry` and `catalogue/replaced_library_delays_withdrawal` with its variant `upgrade`.
