# splits-3: an upgrade changes a stored version's costs under the same tag

Status: open

Found by a model that tried to break the fix of [answers-3](answers-3.md). In a mixed cluster, one tag had the costs 10, 10 and 10 on an old tracker, and 5, 7.5 and 10 on an upgraded one. The fix of [maps-10](maps-10.md) has the same effect on feeds with nested prefixes.

**Cause.** A version stores its sources, and the combined costs are computed when it is loaded.

**Not fixed.** Keeping them needs both wrong computations, only for old versions, and a new map format that trackers of earlier releases cannot read during the upgrade. The fixes stay, because wrong costs for ever are worse than one change. I first recorded this as a mere cost, and a reviewer objected. The changelog has a step that changes the tag.

**Test.** `ReleasedFeedTest.versionKeepsItsCombinedCosts` is an expected failure.
