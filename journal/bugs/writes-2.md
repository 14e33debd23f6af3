# writes-2: a tracker with an old map denied a committed PID

Status: fixed

Found by a model that tried to break the write guards. `policy drain-cluster` failed with 404 on a tracker whose disk was full, and never tried the next URL.

**Cause.** [control-7](control-7.md) was fixed for the control table only.

**Fix.** A miss is checked against the committed map version, and is 503 if the tracker lacks it.

**Test.** `StaleTrackerWriteTest.trackerWithoutTheCommittedMapDoesNotDenyItsPid` gets 404 without the fix. Both variants of the reproduction on real processes failed before, and held in one run each.
