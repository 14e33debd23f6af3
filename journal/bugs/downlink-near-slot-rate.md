# downlink-near-slot-rate: pieces were late on a downlink just below the slot rate

Status: fixed

Found by a model writing the test of swarm-9, in the client's simulated cluster only. At 7.2 Mbit/s, a 4 Mbit/s title had 50 late pieces in 1,500 s.

**Cause.** The guess was right. A link counts as fast from 6.8 Mbit/s, and a viewer with two leases then overlapped two prefetches, which need 4.4 s together. It also replaced both healthy sources.

**Fix.** Prefetches overlap only if the link carries two pieces in time, or if it has once reached the full slot rate and no overlap has been slow. Requiring the first alone would stop overlaps wherever sources send at just the slot rate. A link that falls into this range can still have one late pair.

**Cost.** None measured: `slow-downlinks` and `steady` at scale 0.01 had the same delivery cost before and after.

**Test.** `CopyTest.noPieceIsLateWithoutCopiesJustBelowTheSlotRate` failed without the fix.
