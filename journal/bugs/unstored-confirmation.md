# unstored-confirmation: a follower confirmed a withdrawal that it had not stored

Status: fixed

Found by a model reading the journal of [K22](K22.md), and reproduced with a server whose file could not be written. It counted as confirmed, and a restart without trackers would have served the title again.

**Cause.** A poll confirmed the position in memory.

**Fix.** A poll confirms the position and the revocations that are on disk, and follows each completed write at once.

**Cost.** A follower that cannot write its copy stays named until it can.

**Tests.** `FollowerConfirmationTest.withdrawalIsConfirmedOnlyOnceItIsStored`.
