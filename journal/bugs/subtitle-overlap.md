# subtitle-overlap: an origin's limit on concurrent requests doubled a subtitle's wait

Status: fixed

Found by a model [testing the fix](../testing-outage-and-disk-fixes.md) of [small-origin-files](small-origin-files.md), which caused it. With a limit of 16 or 24 requests, a read took 17 and 14 s, against 7.9 and 7.4 s before (one run each).

**Cause.** A refusal among 32 requests halved the usual overlap of 6, which the origin had not refused.

**Fix.** Such a refusal returns to 6. Both reads now take 7.7 s.

**Cost.** Such a read still has about 100 more requests than before, of which up to 34 are refused.

**Test.** `OriginOverlapTest.refusalAmong32RequestsLeavesAnOverlapOfSix`.
