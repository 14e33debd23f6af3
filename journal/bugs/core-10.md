# core-10: renewed lists named a peer behind NAT over TCP

Status: fixed

Found by a model testing the trackers. A leased peer moved to a network without UDP, and 10 of 10 refreshes named it over TCP, beside a free server.

**Cause.** A path was assumed to outlast a turn to HTTPS, which an outage of datagrams causes for every peer at once.

**Failed attempts.** The leader noted a change of address; a second model, auditing histories, showed that the next leader did not know of it. A hash of the address in the mapping's cookie
closed that, but the audit still found renewals of peers that had lost UDP at the same address. A tracker cannot tell that from an outage of its own datagrams. Both mechanisms are removed.

**Fix.** A renewal follows the same table of classes as a new lease: with either end on HTTPS, only an open peer stays.

The reproduction once got a refusal in place of a list, which was not recorded. By reading, it was `DEFERRED`: for 13 s after an election or a pause, a leader waits for a viewer's unlisted source, and
a peer that has moved is unlisted until it echoes a stamp. The leader no longer waits for a source that is known to be unreachable.

**Cost.** A viewer or peer that turns to HTTPS loses its paths through NAT at the viewer's next exchange, even if they still work.

**Tests.** `ShardAnswerTest.peerBehindNatIsNotRenewedWithoutUdp` and `newLeaderDoesNotWaitForAPeerThatIsKnownToBeUnreachable`; `ShardReachabilityTest.viewerThatTurnsToHttpsLosesItsSourceBehindNat`.
`turnToHttpsKeepsLeasesAndGrantsNoRendezvous` asserted the bug, and now asserts the opposite under another name.
