# stale-copy: emptied founders continue from a stale copy while a member is down

Status: fixed

Found by a model testing on real processes. Three emptied founders took the table of a tracker that had missed a write, and accepted new ones, while the tracker that had it was down.

**Cause.** A leader with an empty log took the best copy among those that answered.

**Fix.** It waits for every member, or for `node recover`.

**Test.** `restore/empty_founders_adopt_stale_copy.py` and `MembershipFaultTest.emptiedControlGroupWaitsForEveryCopyOrARecovery`.
