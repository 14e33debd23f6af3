# retained-3: small pieces stalled if no tracker had ever answered

Status: fixed

Found by a model that tried to break the viewer's fixes. With 64 kB pieces at 2 Mbit/s, a reader waited 7.2 s in 30 s beside an idle server, and 18 s at ec8b68cd.

**Cause.** Each prefetched piece waited 800 ms past its turn for a list, although earlier pieces had already waited for the same one.

**Fix.** That wait ends 800 ms after the list's own timeout. The readers now wait at most 0.6 s.

**Cost.** In an outage, a piece goes to a server 800 ms sooner. In `tracker-outage` at scale 0.005 (one seed), the server share went from 58.6 to 58.7%, and its rise after the fault from 1.02 to 1.65 points. That difference is within the variation between seeds: with seeds 2 and 3, the rise was 2.31 and 1.83 points without this fix, and 2.12 twice with it. So at that scale, either version can miss the gate of 2. The worst 10 s are the first that count, when the share has only just fallen. At scale 0.05 the rise is 1.6 points (one seed).

**Test.** `SlowPathTest.smallPiecesPlayIfNoTrackerHasEverAnswered` failed without the fix.
