# K29: pieces are late at round trips of 200 ms and more

Status: open

Found by a model running real transfers ([bytes-mode.md](../bytes-mode.md)): 0.6% late at 200 ms and 39% at 400 ms, before TLS and QUIC.

**Measured again,** with `bytes.yaml`, 30 viewers, every round trip equal and the trackers' too, on three shared cores. The setup differs from the first, so the figures do not compare.

| Round trip | Late pieces | First piece, p50 |
|---|---|---|
| 200 ms | 2.7%, twice; both runs void by a generator lag of 129 and 156 ms | 2.1 s |
| 400 ms | 19.2% of 964, with no violation | 4.2 s |

**Cause.** A new connection needs three round trips for its first byte and about seven more for 2 MB in slow start, which at 400 ms is the whole deadline. A third of the pieces came by the direct path, so many sources are also replaced; the cost of a switch is estimated without the replacement's slow start. That part was not traced. [viewer-7](viewer-7.md) keeps a transfer in slow start, and is included in the figures.

No timeout can make such a first piece punctual. Smaller pieces or a larger initial window on servers should, and were not measured.

**Test.** `SlowPathTest.noPieceIsLateAtARoundTripOf400Ms` is an expected failure; the same at 100 ms passes.
