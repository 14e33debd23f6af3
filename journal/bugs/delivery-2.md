# delivery-2: a server that cannot poll the catalogue serves a withdrawn title

Status: fixed

Found by a model testing the fixes of titles and servers. One server's credential had a removed key, and another could not connect to the admin port. 70 s after a withdrawal, both served the title to an earlier pass, and both reported ready.

**Cause.** A server learned of withdrawals only from the admin API, with its credential.

**Readiness.** `/readyz` fails, and the log says why, once trackers reject the credential, or the shards answer while the admin API has not for 45 s. An outage of all trackers leaves it ready.

**Fix.** `WithdrawalFallback` learns of withdrawals in two other ways, and forgets them at the next successful poll.

- With a rejected or expired credential, it fetches the unavailable ids before it serves and then every 4 s, with a pass from its access keys as the bearer token. That grants nothing new, since such a pass gets the same answer from any server.
- After 10 s without a current answer from the admin API, it asks a random tracker's datagram port every 200 ms for up to 100 changes after its catalogue's revision. Every fifth query scans all changes, since a rollback reuses revisions. Versions order the answers. The server stores the trackers' addresses, so it also asks when it starts without that API.

**Rejected.** Refusing all passes would break the promise that the direct path outlasts an expired credential and an unreachable admin API. The first fix presented one title's pass in each datagram, which needed no new message but covered only about 100 titles in 60 s. Checking 40,000 that way takes about 1,300 datagrams a second from each server.

**Cost.** One admin route, two datagram types, and 5 datagrams a second from each server in the second state. A server that starts while no current tracker answers serves 1 s later. Trackers of earlier releases count the queries as malformed.

**Limits.** Trackers that are cut off from the control group cannot tell a server of a later withdrawal: that is [K22](K22.md). A server whose access keys were removed too learns nothing, and accepts no new pass.

**Tests.** `WithdrawalFallbackTest.everyTitleOfALargeServerIsCheckedWithinAMinute` was the expected failure, and now uses the new messages. In `ServerOperationTest`: `serverIsNotReadyWithARejectedCredential`, `serverWithARejectedCredentialRefusesAWithdrawnTitle` and `serverThatReachesOnlyTheShardsRefusesAWithdrawnTitle`, which includes a restart.

The first fails if a query never advances to the next page. `staleTrackerDoesNotReverseAnUndo` fails if the latest answer wins, and `onlyALaterVersionUndoesAWithdrawalFromTheCatalogue` if an equal version counts as later.
