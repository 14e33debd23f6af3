# maps-16: a resumed tracker published an abandoned push again

Status: fixed

Found by a model testing maps and ALTO. A push timed out on a paused tracker and succeeded on the next. When the first resumed, it erased 17 later acknowledged changes.

**Cause.** As maps-4; and nothing tied a request to the state that its sender had seen.

**Fix.** Besides the ring of maps-4, every push, revert, feed removal, `follow` and restore claims its sources with the request's `WriteGuard`, in the transaction that commits it. Recognizing ids alone would miss a request that never committed anywhere.

**Cost.** Of two overlapping changes to one source, the one that commits second is refused, and the command sends it again (operator-5).

**Test.** `MapWriteTest.lateRequestDoesNotUndoALaterChange`.

The test fails when the fix's deciding line is removed, and the reproduction exits with 0.
