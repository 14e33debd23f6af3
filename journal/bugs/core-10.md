# core-10: renewed lists named a peer behind NAT over TCP

Status: fixed

Found by a model testing the trackers. A leased peer moved to a network without UDP, and 10 of 10 refreshes named it over TCP, beside a free server.

**Cause.** A path is assumed to outlast a turn to HTTPS, which an outage of datagrams causes for every peer at once. It does not outlast a change of address.

**First fix.** The leader noted the move. A second model, auditing histories, showed that the next leader did not know of it: 8 of 8 refreshes.

**Fix.** The top 16 bits of the mapping's cookie, which every exchange echoes, are a hash of the address. A leader that first hears a member over HTTPS compares them. Refusing every such renewal would
have dropped all NAT paths in a failover that turns viewers to HTTPS. The cookie keeps 48 secret bits, and one move in 65,536 goes unnoticed by a new leader.

**What remains.** A peer that loses UDP at the same address is still renewed, with `path_kind` `TCP`. The tracker cannot tell that from an outage of its own datagrams, in which the path works. The SDK keeps an open path, or fails once and moves on.

**Test.** `ShardAnswerTest.peerBehindNatIsRenewedWithoutUdpOnlyAtItsAddress`.
