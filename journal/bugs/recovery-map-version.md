# recovery-map-version: a forced recovery lowers the map version

Status: fixed

**Found** as a lead by a model reading the code, and then reproduced on processes. A tracker missed a push, the others were lost, and `node recover` left the cluster on the earlier version.
By the code, shards then refuse every viewer that has seen the later one, and the next push gives its number to other content.

**Cause.** The map head is a control write like any other, and the survivors cannot know what they lack.

**Fix.** The transaction that retires a lost control replica also sets `maps/renumbering`. The control leader then publishes the surviving maps again with the Unix time in milliseconds as their version,
as a restore does, and clears the key in the same commit. The lost content stays lost, as `--accept-data-loss` says.

**Failed attempt.** Renumbering at every new epoch broke two things. The first release's restore, `node recover` without ids and then `push --as-version N`, would get 409.
And a cluster without maps got an empty one, which a later copy of `control-table.gz` alone could not supply (`ControlFailureTest`). Such a cluster is now renumbered after its first push.

**A gap in the first fix.** If the survivor knew the head but lacked its file, the renumbering waited forever, and no tracker became ready. A model testing membership found that.
It now takes the latest surviving version, but only once every member has answered that it has nothing newer: an unreachable one may hold the acknowledged map. `RenumberingTest` timed out before.

**Cost.** One full copy of the maps to each tracker. It relies on a wall clock that is not behind that of an earlier restore or recovery.

**Test.** `MembershipFaultTest.recoveryNeedsEveryCopyThatIsNotLostAndRaisesMapVersion` timed out before the fix.
