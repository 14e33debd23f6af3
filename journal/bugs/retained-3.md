# retained-3: small pieces stall if no tracker has ever answered

Status: open

Found by a model that tried to break the viewer's fixes. With 64 kB pieces at 2 Mbit/s, a reader waited 7.2 s in 30 s beside an idle server, and 18 s at ec8b68cd. Viewers that had joined before the outage did not wait.

**Cause.** Not established. In the model, a reader without a buffer waits 9.9 s, and one with a buffer of 1 s not at all. The finder suspects that each prefetched piece waits for a list again (`PREFETCH_WAIT_MS`). No fix was tried on a valid test.

**Test.** `SlowPathTest.smallPiecesPlayIfNoTrackerHasEverAnswered` is an expected failure, and `smallPiecesPlayWithoutABuffer` its control.
