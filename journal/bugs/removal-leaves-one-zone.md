# removal-leaves-one-zone: a removal ends with every copy in one zone

Status: fixed

Found by a model [testing the fixes of file copies](../testing-file-copy-fixes.md), before their release. With zones a, a and b, the tracker in b was replaced, and the new one restarted before it had its files. `node remove` ended at once, and zone b had 0 of 40 files.

**Cause.** A removal does not wait for a silent member if two others have every file, and `CopyPlan` did not look at their zones.

**Fix.** They must be in two zones, unless the members of all other zones have failed.

**Cost.** Such a removal waits for up to `replacement_timeout_seconds`.

**Tests.** `CopyPlanTest` and `origins/removal_leaves_one_zone`.
