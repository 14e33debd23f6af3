# delivery-2: a server that cannot poll the catalogue serves a withdrawn title

Status: open

Found by a model testing the fixes of titles and servers. One server's credential had a removed key, and another could not connect to the admin port. 70 s after a withdrawal, both served the title to an earlier pass, and both reported ready.

**Cause.** A server learns of withdrawals only from the admin API, with its credential.

**Fixed: readiness.** `/readyz` fails, and the log says why, once trackers reject the credential, or the shards answer while the admin API has not for 45 s. An outage of all trackers leaves it ready. Test of the first: `ServerOperationTest.serverIsNotReadyWithARejectedCredential`.

**Fixed: it served earlier passes** for up to their hour. `WithdrawalFallback` learns of withdrawals in two other ways, and forgets them at the next successful poll.

- With a rejected or expired credential, it fetches the unavailable ids before it serves and then every 4 s, with a pass from its access keys as the bearer token. That grants nothing new, since such a pass gets the same answer from any server.
- After 10 s without a current answer from the admin API, it presents one title's pass to a tracker's datagram port every 200 ms. A tracker refuses a withdrawn title's pass before any other check, so no datagram changed. The first guess had been that replies must carry the withdrawals.

Refusing all passes instead would break the promise that the direct path outlasts an expired credential and an unreachable admin API.

**Cost.** One admin route, and 5 datagrams a second from each server in the second state.

**Open: a large catalogue without the admin API.** The datagrams cover four requested titles a second, and at least one other. By calculation, the 60 s hold for about 100 titles. Beyond that, a title is served until its turn, which its first request brings forward. Checking 40,000 titles in time would take about 1,300 datagrams a second from each server. Refusing a title until it is checked would stall the direct path whenever the control group has no quorum. Neither was built. Test: `WithdrawalFallbackTest.everyTitleOfALargeServerIsCheckedWithinAMinute`, an expected failure.

Trackers that are cut off from the control group cannot tell a server of a later withdrawal. A server whose access keys were removed too learns nothing, and accepts no new pass.

**Tests.** `ServerOperationTest.serverWithARejectedCredentialRefusesAWithdrawnTitle` and `serverThatReachesOnlyTheShardsRefusesAWithdrawnTitle` fail without the fix.
