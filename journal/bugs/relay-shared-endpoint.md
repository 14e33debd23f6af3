# relay-shared-endpoint: one list request deposed every leader of a shard

Status: fixed

Found by a model testing the shard. A holder behind a NAT and an open relay named one address and port with one free slot. Each request for a relayed list made the leader throw and step down: 21 terms in 40 s.

**Cause.** The search checked the source's free time and the relay's separately, although peers on one endpoint have one count. The second grant then failed the ledger's invariant.

**Fix.** A relay has no free time for another source on its own endpoint. Widening a relayed lease had the same flaw without the check, and would have exceeded the budget silently; it is refused too.
The invariant still ends a term, since the state may then be half changed. [The model test](../shard-model-test.md) looks for other ways to reach it.

**Cost.** Such a holder needs a relay outside its home.

**Tests.** `ShardRelayTest.relayOnTheEndpointOfItsSourceIsNotUsed`, `ShardModelTest` and `core/relay_on_holder_endpoint_deposes_leader`.
