# replaced-title-degrades: `status` exits with 3 for a day after a lost title has been replaced

Status: fixed

Found by a model [testing the operator's fixes](../testing-operator-fixes.md). A title's only file was lost, and `publish --replace` gave the name new content. `status` stayed `DEGRADED`, so the runbook's waits would not have ended. No command deletes a replaced title alone. The fix of [restore-hides-down-servers](restore-hides-down-servers.md) caused it, so no release has it.

**Cause.** A replaced title stays available for `--keep-hours`, and counted as one that had lost its servers.

**Fix.** It counts only until its replacement has a server or an origin, since new viewers then get that. The warning and `SowatchTitleHasNoServer` still include it, as in earlier releases: its current viewers have no server.

**Test.** `FleetTest.lostTitleDegradesTheStatusOnlyUntilItsReplacementIsServed`.
