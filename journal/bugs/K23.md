# K23: one client address could take a listener's connections or a server's slots

Status: fixed

From the journal, which had rejected a limit for each address, since a proxy or a carrier's NAT is many viewers.

**Connections.** At its limit, a listener closed the connection that had been idle longest, so a flood from one address evicted everyone else between handshake and request. `ConnectionLimiter` now evicts from the address (IPv6: the /64) that has the most connections. One address may still use the whole limit while nobody else needs it. Connections whose handler is working are never evicted. `SlowClientTest.connectionsOfOneAddressDoNotEvictThoseOfAnother` fails with the earlier limiter. The cost is a tree update for each change between idle and busy, not measured.

**Slots.** On a full server, an address (IPv6: a /56) with more than 8 direct uploads loses its newest to a request from an address with at least 2 fewer (`UploadAdmission.reclaimExcessSlot`). Such viewers can be preempted, and resume by range; 13 addresses can still hold 100 slots. `DirectPathTest.identitiesOfOneNetworkYieldHalfOfTheSlotsToAnother` fails without the fix.

**The limit stays.** Identities are free, so a server cannot tell a carrier's NAT from one client with many. Refusing only that address's new requests would avoid preemption, but its running uploads last up to 30 s, against the other viewer's 4 s deadline.

**Remaining limit.** On a full server, an address with over 8 direct uploads can lose one to another address, also if it is a carrier-grade NAT.
