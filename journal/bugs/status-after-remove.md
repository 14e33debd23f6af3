# status-after-remove: `status` fails for good once a removed tracker has stopped

Status: fixed

Found by a model [testing the operator's fixes](../testing-operator-fixes.md). It followed the runbook: `node remove 4`, then stop the process. Five seconds later, `status` exited with 1 and "Begin size 0 is not equal to fixed size 1", and kept doing so on that tracker. The fix of [retired-id-silent](retired-id-silent.md) caused it, so no release has it.

**Cause.** The retired trackers are kept in a Guava cache. Its size includes expired entries until a write evicts them, but its iterator skips them, and a stream without a filter requires the two to agree.
`ClockProbe` had the same mistake: two minutes after one witness had stopped, a tracker could report none of the others. The other streams over caches have a `filter` or a `flatMap`, and so no fixed size.

**Fix.** Both stream a copy.

**Test.** `ExpiredReportsTest`.
