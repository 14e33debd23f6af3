# twin-4: a second cluster's replaced title withdraws production's after a restore

Status: fixed

Found by a model that tried to break an attempt at [reuse-2](reuse-2.md), which caused it. A server had brought in staging's replaced and withdrawn title. After a replacement and a restore, production's title was withdrawn.

**Cause.** Any record's version can count as the time of an earlier release's decision about its name.

**Fix.** The attempt was removed.

**Test.** `ReusedIdsTest.anotherClustersReplacedTitleLeavesTheNameAlone` asserts that no such record is adopted.
