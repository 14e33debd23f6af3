# restore-3: a publish that waited during `node recover` reused a title id

Status: fixed

Found by a model testing backup and restore. The publish got the id of a title that the recovery had lost. Servers discarded their record of that title, and with an unsealed file its only copy was overwritten.

**Cause.** The forced leader accepted writes before the new epoch started, and the waiting registration was first in line.

**Fix.** The forced leader starts the epoch before it opens (`TermOpening`). Every catalogue transaction reads the epoch's key, so one that was drafted earlier cannot commit. Registrations then wait 7 s for the followers' records, and skip a block of ids.

**Cost.** Those 7 s, after a restore too.

**Tests.** `TermOpeningTest`; `GuardedWriteTest.registrationFromBeforeARecoveryTakesNoId` fails with the guard disabled. Both variants of the reproduction held in 3 of 3 runs. In the two logs that were read, the waiting publish succeeded, with ids 113,554 and 85,959.
