# memory-rollback: a rollback of trackers with their memory lets a lost request overwrite later writes

Status: open

Found by a model reading [the design of the write headers](../write-headers.md). If all virtual machines return to a snapshot that includes memory, the leader's term goes on and reuses its positions.
A delayed request from the lost history is then accepted once the new history has reached its base, and can undo a write in between. A tracker that kept the lost history sees no fork.

**Why it stays open.** The processes resume in a state that they really had, so nothing in them shows the rollback.

| Option | Why not |
|---|---|
| Start a term when the wall clock jumps | The clock is rolled back too, and is corrected only later, if at all |
| A random position for each write | It would work unless the generator's state is restored too. Every tracker must then keep each recent position, and 92c502a9 must compute the same numbers during an upgrade. Not built |

Restart the trackers after such a rollback, before they accept requests; that starts a term.

**Test.** The expected failure `TermHistoryTest.positionOfALostHistoryIsUnknownAfterARollbackWithinATerm`.
