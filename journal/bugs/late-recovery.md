# late-recovery: an abandoned forced recovery runs later

Status: fixed

A lead from reading, then reproduced on real processes: a request waited in a paused tracker until its client gave up, and started an epoch afterwards. By the code, it could also retire a node that had returned and was briefly down.

**Cause.** A recovery has no quorum to read a base revision from, so it had no guard at all.

**Fix.** Just before its first effect, it checks that its client is still connected. A repetition plans from the current state, and so forces no group twice. Without node ids it starts another epoch, which costs a block of title ids.

**Limit.** A delay in a proxy goes unnoticed, as in [plain-write-delay](plain-write-delay.md).

**Test.** `AdminWriteTest.recoveryOfAClientThatHasClosedStartsNoEpoch` fails without the check. The reproduction passes.
