# recovery-on-removed-tracker: `node recover` on a removed tracker discards the real survivor's data

Status: fixed

Found by a model [testing the operator's tools](../testing-operations-0.5.md). Tracker 1 died, and was replaced as the runbook says: add tracker 4, then `node remove 1`. A policy change, a map and a title were acknowledged afterwards, and tracker 4 had them. Trackers 2 and 3 were then lost, and the machine of tracker 1 booted. Its URL was still the first in `SOWATCH_TRACKERS`.

`node recover 2 3 --accept-data-loss` exited with 0, and so did `status`. The cluster had gone back to the time of tracker 1's death: peers were on again, the catalogue was empty, and the map had its old costs. Tracker 4 had moved its table to `diverged-ID` and rebuilt its replicas. Only a warning in `status` named that directory.

If tracker 4's `seeds` do not name tracker 1, it keeps its table. The commands still exit with 0, and answer from the old data.

Every member was running or named as lost, so the control group should have taken tracker 4's copy.

**Cause.** `Operations.recoverQuorum` polls only the members in the answering tracker's own layout. Tracker 1's layout lacks both tracker 4 and its own removal, and every member that could have corrected it is lost. `NodeAnnouncer` calls only members, so tracker 4 never announces itself to tracker 1. After the recovery, tracker 4 reaches the new leader through its `seeds`, and `DivergedCopies` adopts that leader's history.

**Fix.** Members also announce themselves to removed trackers, which then fetch the current table. A recovery first adopts the latest copy on any tracker that it knows of, and is refused on one that is no member. See [stored layouts](../stored-layouts.md).

**Limit.** A removed tracker that no member can reach looks like a sole survivor. If the operator runs the recovery there, the real survivor later saves its writes in `diverged-ID`. That is [forced-recovery-loss](forced-recovery-loss.md): a member neither answered nor was named.

**Tests.** `restore/removed_tracker_runs_recovery` and `NodeAnnouncerTest.removedNodeIsToldOfAMember`.
