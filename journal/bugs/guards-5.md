# guards-5: a source accepts its previous ticket key without a time limit

Status: fixed

Found by a model testing credentials and keys. 75 s after the whole procedure for a leaked key, a ticket under the old credential still got the piece.

**Cause.** `TicketVerifier` kept the previous key until the next renewal, which is 90 days for a server.

**Fix.** It expires after one lease, 30 s on the monotonic clock, as the protocol says. Setting the same key again, which a server does at every scan, does not extend that.

**Test.** `TicketAndPassTest.previousSourceKeyExpiresAfterOneLease` fails without the expiry. On real processes that ticket got 403.
