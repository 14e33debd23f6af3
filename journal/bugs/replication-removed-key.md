# replication-removed-key: a connection outlasts its removed key (K34)

Status: open

Found by a model reading the journal. Only the handshake checked the key; now every frame does (`TransportTest`).

The fix is written but unconfirmed: no test was seen to fail without it.
