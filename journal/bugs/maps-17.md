# maps-17: a resumed tracker reversed an acknowledged `--undo`

Status: fixed

Found by a model testing maps and ALTO. Two levers timed out on a paused tracker, succeeded on the next, and were undone. When the first resumed, both were in force again.

**Cause and fix.** As [catalogue-1](catalogue-1.md). Each element of a lever's set is its own subject, so blocking two peers at once does not conflict. An undo that changes nothing still writes its claim, since the write that it undoes may be waiting in a socket.

**Tests.** `AdminWriteTest.abandonedRequestDoesNotReverseALaterOne` and `GuardedWriteTest.abandonedWithdrawalDoesNotReverseAnUndoThatChangedNothing` fail with the claims disabled. Its reproduction held in 3 of 3 runs.
