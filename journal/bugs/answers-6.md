# answers-6: a cost of a PID that the same push removes was dropped

Status: fixed

Found by a model testing maps and operator commands. The push exited with 0; as two pushes it was refused.

**Cause.** A cost patch may name removed PIDs, to move or delete their costs. Costs that it left on them were discarded.

**Fix.** They are an error. A JSON patch with an operation on whole rows is exempt, because a row carries costs that its author never stated.

**Test.** `MapDraftTest.costOfAPidThatTheSamePushRemovesIsRefused` failed before the fix.
