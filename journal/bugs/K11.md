# K11: a stall made the viewer count later pieces as late

Status: fixed

Found by a model reading [protocol-review.md](../protocol-review.md).

**Cause.** Under `playByClock`, a stall delayed later turns, but not those of existing jobs.

**Fix.** The time from which such a job counts as needed follows the stall. Its scheduling is unchanged.

**Test.** `TrackerOutageTest.stallDoesNotMakeLaterPiecesLate` failed without the fix.
