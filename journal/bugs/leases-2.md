# leases-2: accusers whose leases were forgotten never banned

Status: fixed

Found by a model testing the second fix of [K19](K19.md). After 100 viewers had had 8,400 leases on a peer, eight earlier viewers' reports did not ban it.

**Cause.** The fix removed the filter, and a full history dropped its older half. Duplicates counted, so 65 ids could fill it.

**Fix.** The archive is a set that drops nothing, and the filter takes the viewers for which it has no room.

**Test.** `ShardRankingTest.fourAccusersBanAPeerEvenIfTheirLeasesAreForgotten`, which now fills the archive first.
