# corrupt-origin-wins-search: a changed origin keeps a viewer from its intact mirror

Status: open

Found by a model [testing the clients and connectors](../testing-clients-0.5.md). A read gets no byte in 45 s, while the viewer fetches and rejects the same wrong bytes once a second. The mirror is intact. With a 404 from the first origin, the read takes 5.5 s.

**Trigger.** The first origin's file has changed and kept its length, and the mirror's first byte takes about 1 s or more (a round trip of 600 ms in the test). First bytes after 0.8 s, and a round trip of 300 ms, work.

**Cause,** from reading the code. `ServerSearch.findWinner` takes the first request that receives any byte, and cancels the mirror's. `SearchSchedule` asks the corrupt origin again after 1 s, and `TransferRunner.rejectAttempt` starts a new search that has no record of the rejection.

**Test.** The system test `origins/corrupt_origin_outruns_mirror` failed in 2 of 2 runs, and passed in 1 of 1 with `--control`.
