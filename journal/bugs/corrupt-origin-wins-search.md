# corrupt-origin-wins-search: a changed origin keeps a viewer from its intact mirror

Status: fixed

Found by a model [testing the clients and connectors](../testing-clients-0.5.md). A read gets no byte in 45 s, while the viewer fetches and rejects the same wrong bytes once a second. The mirror is intact. With a 404 from the first origin, the read takes 5.5 s.

**Trigger.** The first origin's file has changed and kept its length, and the mirror's first byte takes about 1 s or more (a round trip of 600 ms in the test). First bytes after 0.8 s, and a round trip of 300 ms, work.

**Cause.** `ServerSearch.findWinner` takes the first request that receives any byte, and cancels the mirror's. `SearchSchedule` asks the corrupt origin again after 1 s, and `TransferRunner.rejectAttempt` starts a new search that has no record of the rejection.

**Fix.** A piece's job remembers the direct sources whose bytes failed verification. For 7 s after the latest, a search asks them only while no other request is open. They are not excluded outright, since an origin may be repaired, or be the only source.

**Tests.** `OriginTest.corruptOriginDoesNotCancelTheRequestsToADistantOne`. The read of `origins/corrupt_origin_outruns_mirror` now takes 7 s.
