# pace-2: slow start on a long path counted as starvation

Status: fixed

Found by a model testing the last change for [paths-1](paths-1.md), which caused it. With pieces of 64 KiB and an idle server 600 ms away, readers waited for 51% of the time, against 11% before.

**Cause.** The round trip made the downlink look slow, and a sample of 500 ms showed a new connection as starved. Prefetches were interrupted for it, which closed their connections.

**Fix.** Prefetches yield only if the transfer had a byte at its first sample, and no running connection has a round trip above 200 ms. The readers wait for 11% of the time again, with no cancelled transfer.

**Test.** `StarvedTransferTest.prefetchesYieldOnlyOnAShortPath` failed without the fix.
