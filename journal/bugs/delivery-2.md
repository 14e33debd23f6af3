# delivery-2: a server that cannot poll the catalogue serves a withdrawn title

Status: open

Found by a model testing the fixes of titles and servers. One server's credential had a removed key, and another could not connect to the admin port. 70 s after a withdrawal, both served the title to an earlier pass, and both reported ready.

**Cause.** A server learns of withdrawals only from the admin API, with its credential.

**Fixed: readiness.** `/readyz` fails, and the log says why, once trackers reject the credential, or the shards answer while the admin API has not for 45 s. An outage of all trackers leaves it ready. Test of the first: `ServerOperationTest.serverIsNotReadyWithARejectedCredential`.

**Open: it still serves passes that were issued before the withdrawal,** for at most their hour. Refusing all passes would break the promise that the direct path outlasts an expired credential and an unreachable admin API. Carrying withdrawals in shard replies changes the datagrams, and does not help a rejected credential. Neither was attempted. Test: `ServerOperationTest.serverWithARejectedCredentialRefusesAWithdrawnTitle`.
