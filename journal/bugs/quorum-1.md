# quorum-1: a forced recovery keeps lost trackers as members

Status: fixed

**Found** by a model testing membership. After a recovery from the loss of 2 of 4 trackers, `map push` failed with "only 1 of 4 trackers stored the update". After the loss of 3 of 5 with the latest map, no tracker was ready for 125 s.

**Cause.** A lost id stayed "removing" if one of its groups had kept a quorum. It counted toward a map's majority, and the [renumbering](members-6.md) waited for its answer.

**Fix.** The recovery retires every lost id, and starts an ordinary change of members in those groups. A sibling, by reading: the maps are also renumbered if a majority of all members is lost outside the control group.

**Tests.** `ReplicaPlannerTest.recoveryRetiresLostMemberOfGroupThatKeptItsQuorum` and `lossOfMajorityOutsideControlGroupMayLoseMapVersion` fail without their rules. Both reproductions pass (1 run each); the second is ready after 10 s.
