# A model test of the shard

One viewer's request could [end a leader's term](bugs/relay-shared-endpoint.md), although `ExtremeExchangeTest` sends 480,000 extreme exchanges. That test has no relays and no shared endpoints, and checks no list.

`ShardModelTest` drives one shard with 24 peers on 15 addresses. They change their slots, relay slots, ports, classes, clocks and cadences, restart, turn dormant, and lose, delay and repeat messages, while leaders, maps, policies and the shard's capacity change.
`LeaseModel` checks each list against the offers: the budget of the endpoint, the relay's slots, the alignment of the two windows, the source's silence, and that the log covers each ticket. Each reply must encode, a refusal without an acknowledgement must log nothing, and every record must expire in the end.

The first model took each ticket's window for the leased one, and reported three excess leases in 200 seeds. All three were its own error: a lease can be narrowed in the exchange that grants it, and later return to the window that was charged all along. It now reads the charged windows from the log.

Catching the exception and refusing the exchange instead was rejected: the shard changes its state as it decides, so it could go on from a half-applied exchange, and give a wrong list in place of an election.

CI runs 12 seeds of 8,000 exchanges. On the code of 92c502a9 all of them fail: seven by that exception, and five by [misaligned windows](bugs/relay-window-offset.md).
A first run of 1,000 seeds gave two more errors of the model, which remembered the clock of a source that the shard had removed. The second, with 8 million exchanges, found nothing.
It has no copiers, browsers' signals or corruption reports, and does not check suspensions or holdings.
