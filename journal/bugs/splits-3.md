# splits-3: an upgrade changes a stored version's costs under the same tag

Status: fixed

Found by a model that tried to break the fix of [answers-3](answers-3.md). In a mixed cluster, one tag had the costs 10, 10 and 10 on an old tracker, and 5, 7.5 and 10 on an upgraded one. The fix of [maps-10](maps-10.md) has the same effect on feeds with nested prefixes.

**Cause.** A version stores its sources, and the combined costs are computed when it is loaded.

**Fix.** Each commit records the first version under today's rules, in `maps/cost-rules/2`. If that key is missing and the maps have feeds, any tracker publishes the same sources as a new version, once.
The ALTO service waits for it, so the old tag is never served with the new costs. Lists do not wait, since viewers would stall: they name no cost, and carry the old number until the commit.
Nothing stored says which release published a version, so a cluster of dc6fd203 with feeds gets one version that it may not need.

| Rejected | Why |
|---|---|
| Keep the old costs | Needs both wrong computations for ever |
| Store the combined costs | A second matrix in each version, and a format that dc6fd203 cannot read during its upgrade |
| The renumbering that follows a recovery | Its versions are clock times, and its snapshot restarts the locality codes |

**Test.** `ReleasedFeedTest.changedCostsAreServedOnlyUnderOneNewVersion`, on files of ec8b68cd.
