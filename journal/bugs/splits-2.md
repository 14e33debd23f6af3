# splits-2: a patch could not copy a cost from a renamed PID

Status: fixed

Found by a model that tried to break the fix of [answers-6](answers-6.md), whose regression it is.

**Cause.** `copy` and `test` write the unchanged cost back, which then counted as a new cost of a removed PID.

**Fix.** Setting an unchanged cost is no change.

**Test.** `MapDraftTest.costOfARemovedPidMayBeTestedAndCopied` failed before the fix.
