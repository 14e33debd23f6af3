# records-1: a restore undoes what an earlier release published during an upgrade

Status: fixed

Found by a model that tried to break the fix of [two-losses](two-losses.md), which caused it. During a rolling upgrade, a name was written through a new tracker and then published through one of ec8b68cd. A later restore, with a server running, withdrew that title or gave the name back to its predecessor.

**Cause.** That release stores no times, and gives a new title version 0. The returned histories of the name's earlier writes therefore counted as later.

**Fix.** Every new tracker checks the catalogue's changes ten times a second (`UntimedWrites`). It gives such a title, or state, the time 1 ms after the name's last timed write. A withdrawal no longer applies once a deletion has followed it.

**Rejected.** The current time: after a restore of an old backup, it would outrank the lost writes. The first attempt also corrected titles that a new tracker had published, which `RestoreModelTest` refuted with seed 222.

**Limit.** The times are assigned within about 100 ms. A loss within that time is not covered, and the models assign them at once.

**Test.** `MixedReleaseRestoreTest` draws writes through both releases, the earlier one modelled. It fails without the fix.
