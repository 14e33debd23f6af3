# replication-removed-key: a connection between trackers outlasts its removed key

Status: fixed

**Found** by a model reading the runbook, which told operators to restart trackers after a leak. It is part of K34.

**Cause.** Only the TLS handshake checked the peer's key.

**Fix.** Each received frame is checked against the current keys, and keepalives cover idle connections.

**Cost.** A connection that was opened under the removed key closes once, and its pending requests are repeated.

**Test.** `TransportTest.establishedConnectionEndsWithItsSecret` fails without the check.
