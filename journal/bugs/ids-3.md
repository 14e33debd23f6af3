# ids-3: a second reuse of ids loses a withdrawal and the files

Status: fixed

Found by a model that tried to break the renumbering of [K7](K7.md). After a second loss, the new ids of two titles were reused too. Both came back without files, and the withdrawn one was available.

**Cause.** A title was renumbered only once, to prevent endless renumbering between two catalogues. The follower's stale record of the first id was renumbered instead.

**Fix.** A title is identified by its first id, so each catalogue gives it one new id at most. Servers also look for its file under the ids of their inactive records.

**Tests.** `ReusedIdsTest.titleKeepsItsStateThroughASecondReuse` and `TitleSynchronizerTest.fileFollowsASecondRenumbering` fail without the fix. The reproduction passes.
