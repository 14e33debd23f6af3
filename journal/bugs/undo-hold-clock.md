# undo-hold-clock: the hold after an undo compared two trackers' clocks

Status: fixed

Found by a model reading the code against the promise on clocks. After `withdraw-title --undo`, a location lists no server for 7 s, until all have polled. That time was measured from the record's version, which is another tracker's wall clock.

**Fix.** Each tracker measures it on its monotonic clock, from when its copy showed the undo. A tracker that starts later, or gets the withdrawal and the undo together, does not hold.

**Test.** `GuardedWriteTest.undoIsRecentByTheLocalClockOnly`. It calls a new method, so it was not seen to fail first.
