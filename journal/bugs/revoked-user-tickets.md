# revoked-user-tickets: a server honored a revoked user's tickets

Status: fixed

Found by a model testing the login. A shard that had its quorum without the control group missed a revocation. A server that knew of it refused the user's pass, and accepted that shard's tickets.

**Cause.** A ticket's subject was the content tag, so a server could not tell whose it was.

**Fix.** While a tracker's policy is unconfirmed, its tickets for servers have the viewer's 28-bit subject hash and 32 bits of the tag. A server checks both. A confirmed tracker refuses the user itself, and its tickets end within 30 s.

A longer ticket would not fit earlier viewers' datagrams. The viewer id alone would bring back [pass-reuse](pass-reuse.md). Refusing all tickets of a stale shard would end peer and slot assignment in every outage of the control group.

**Cost.** Such a ticket opens other content under a reused id with probability 2^-32, and a server of release 0.4.0 ignores its tag. Peers know no revocations, so they still serve a cut-off shard's tickets ([K22](K22.md)).

**Tests.** `DataPlaneTest.serverTicketNamesItsViewerWhileThePolicyIsUnconfirmed`, `PieceServerTest.ticketThatNamesItsViewerIsRefusedForARevocationOrOtherContent`, and `access/server_accepts_ticket_of_revoked_user`, which misses the bug in some runs.
