# members-6: no tracker is ready after a recovery that lost the latest map

Status: fixed

**Found** by a model testing the membership fixes. The survivor knew of version 2 but had only version 1. Every tracker stayed at "has map version 1 of 2", and pushes failed.

**Cause.** The [renumbering](recovery-map-version.md) waited for the lost version. I had chosen that on purpose, since the existing search for a surviving version takes an unreachable tracker for one without the map.

**Fix.** It takes the latest surviving version once every member has answered that it has nothing newer.

**Tests.** `RenumberingTest` timed out before. The reproduction passes (1 run).
