# catalogue-6: an empty tracker made every title "not in the catalogue"

Status: fixed

Found by a model testing publishing and the title lifecycle. During an outage, one tracker returned with a new disk. It answered 404 for 5 of 5 titles, and the account service dropped their cached locations.

**Cause and fix.** As [control-7](control-7.md): a miss in an unconfirmed copy is now 503, on which the account service keeps its cache. Unknown names wait for the shared barrier and not for the write lock, so viewers cannot delay an operator with them.

**Test.** `GuardedWriteTest.partitionedCopyServesItsTitlesAndDeniesNone`. Its reproduction held in 3 of 3 runs.
