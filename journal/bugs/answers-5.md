# answers-5: a smaller map collapsed a split

Status: fixed

Found by a model testing maps and operator commands. A push removed three of six ISPs, and all remaining PIDs were in one partition. It is another trigger of [maps-22](maps-22.md).

**Cause.** The remaining PIDs keep their codes, and splits were divided again only after the loss of over half of the sampled PIDs.

**Fix.** The threshold is a quarter, so no partition of an even split in two can become empty unnoticed.

**Test.** `SplitRealignerTest` failed before the fix.
