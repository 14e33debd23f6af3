# recovery-skips-group: `node recover` skips a group, and late commands apply

Status: fixed

**Found** by a model testing the control group: once, 1 s after a death, the command skipped a group and exited with 0. A model reading the code added that commands to groups could run late.

**Cause.** A group counted as healthy if it had a leader, but a leader notices the loss of its quorum only after 6 election timeouts. Commands named no state, so a tracker that resumed from a pause could apply an old one.

**Fix.** A group needs recovery unless a majority of its leader's voters answer and have recovered. Each command carries the term and the placement for which it was planned, and is refused under any other.

**Cost.** A command that reaches a tracker before the new layout does is refused, logged, and sent again 0.5 s later.

**Tests.** `ReplicaPlannerTest.groupWhoseLeaderHasNotYetSteppedDownNeedsRecovery` and `commandExpiresWithItsTermOrPlacement` fail without their conditions. Neither case was reproduced on processes.
