# core-6: a copier's heartbeat made the leader throw

Status: fixed

Found by a model testing the trackers. A viewer with a lease for skipped pieces sent a heartbeat with `is_copier` and a later demand, and forced 10 elections in 10 s.

**Cause.** `LeaseSelector.selectForCopy` reused the lease with its role `EARLY`, so the list had a negative `skipped_piece_count`. **Fix.** The role is reset.

**Tests.** `ShardCopierTest.copyMayReuseALeaseForSkippedPieces`. `ExtremeExchangeTest` searches for other exchanges that throw.
