# K34: readiness, replication keys and join rates are weaker than they appear

Status: open

From the documents, which described three limits.

**Fixed: a server with an expired credential reported ready,** although no list named it. `/readyz` now answers 503 with the cause, and the direct path goes on. A lead had the same shape: after `keys activate`, a server on old access keys refused every new pass and reported ready. It now compares its keys with the key that signs the catalogue, logs an error and is not ready. It cannot fetch the keys itself, since a server's credential must not yield them. Both tests in `ServerOperationTest` fail without the fix.

**Fixed: [a replication connection outlasted its removed key](replication-removed-key.md).**

**Open: each account service admits a shard's whole join rate.** With N services, a shard gets up to N times the joins that it asked for, and refuses the excess explicitly. A fix must divide the rate by demand, since equal parts starve a busy service beside an idle one. It would change overload control, and was not attempted. Test: `ServerOperationTest.accountServicesShareAShardsJoinRate`.
