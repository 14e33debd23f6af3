# mixed-1: a newer backup's restore withdraws an old tracker's later title

Status: fixed

Found by a model that tried to break the fix of [retained-4](retained-4.md). An older backup had been restored first, and a server had returned the title.

**Cause.** The first restore had raised the title's version, so the second did not see it as untimed.

**Fix.** A name keeps the bounds of all restores, and a version that one of them gave counts as untimed.

**Limit.** If the trackers are emptied between the two restores, the first bound is lost: see [retained-5](retained-5.md).

**Test.** `MixedReleaseRestoreTest.untimedPublicationOutlastsASecondRestore` fails without the fix. The reproduction passes.
