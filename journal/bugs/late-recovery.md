# late-recovery: an abandoned forced recovery runs later

Status: fixed

A lead from reading, then reproduced on real processes: a request waited in a paused tracker until its client gave up, and started an epoch afterwards. By the code, it could also retire a node that had returned and was briefly down.

**Cause.** A recovery has no quorum to read a base revision from, so it had no guard at all.

**Fix.** Just before its first effect, it checks that its client is still connected. A repetition plans from the current state, and so forces no group twice. Without node ids it starts another epoch, which costs a block of title ids.

**Sibling: a delay in a proxy.** The connection then stays open. A base revision needs no quorum after all: the command reads the latest copy's from `/v1/recovery/revision`. `RecoveryGuard` refuses the recovery after a later epoch or change of a node's state, and after any later write while the control group has no leader. The command itself starts again, up to three times in all. This costs one more survey of the trackers. Test: `AdminWriteTest.recoveryThatAProxyDelayedDoesNotRunAfterALaterWrite`. `ControlFailureTest.catalogueSurvivesCrashesAndForcedRecovery` fails without the rule for a group that has no leader.

**Test.** `AdminWriteTest.recoveryOfAClientThatHasClosedStartsNoEpoch` fails without the check. The reproduction passes.
