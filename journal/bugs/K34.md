# K34: readiness, replication keys and join rates are weaker than they appear

Status: fixed

From the documents, which described three limits.

**Fixed: a server with an expired credential reported ready,** although no list named it. `/readyz` now answers 503 with the cause, and the direct path goes on. A lead had the same shape: after `keys activate`, a server on old access keys refused every new pass and reported ready. It now compares its keys with the key that signs the catalogue, logs an error and is not ready. It cannot fetch the keys itself, since a server's credential must not yield them. Both tests in `ServerOperationTest` fail without the fix.

**Fixed: [a replication connection outlasted its removed key](replication-removed-key.md).**

**Fixed: each account service admitted a shard's whole join rate,** so N services sent a shard up to N times the joins that it asked for. Equal parts would starve a busy service beside an idle one. Each service now reports its requests a second for each shard, the trackers exchange those reports, and it gets its max-min fair share. A single service still gets the whole rate.

The cost is one admin operation, and a second call between trackers for each refresh. A service learns of another's burst after about a second, and the shard refuses the excess meanwhile. A service that only uses `GET /v1/join-rates` is not counted.

`ServerOperationTest.accountServicesShareAShardsJoinRate` fails without the fix. It had compared the rates that two credentials read, although real services share one id; it now counts the descriptors without delay from two real services. Its first version passed without the fix, because one thread could not saturate both.

`ServerOperationTest.accountServicesShareAShardsJoinRate` once failed on a busy machine: it compared 53 joins a second with a rate of 34 from the tracker's start. It now reads the rate before and after each interval, and requires both to agree within 5%.
