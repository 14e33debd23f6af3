# superseded-lost-write: the wrong one of two lost policy writes applies

Status: fixed

Found by a model [testing the fixes](../testing-history-fixes.md) of [lost-policy](lost-policy.md), which caused it. It showed in two ways:

- Production lost a `peers off`, which applied again after the restore. A drill from the same backup had later run `peers on`. When its server joined, peers were on, `policy diff` was empty, and `status` had no warning.
- `peers off` and then `peers on` were lost in two restores from one backup. A server that had only seen the first returned, and turned peers off.

**Cause.** Trackers kept one lost write for each subject, whichever founding had made it. If its value was the trackers' own, they resolved it at once, so followers dropped it and a second restore lost it.

**Fix.** Trackers keep each founding's latest lost write, and every report awaits the operator. The strictest applies meanwhile, `diff` lists them in the order of their versions, and `import` adopts the last.

**Cost.** `diff` also lists lost writes that change nothing, such as a drain's `--undo`. After two real losses, the first cluster's restriction applies until the decision, even if the second had lifted it.

**Tests.** `LostPolicyTest.drillsLaterWriteLiftsNoLostRestrictionBeforeTheDecision` and `lostWriteOfTheBackupsValueOutlastsTwoRestores`.
