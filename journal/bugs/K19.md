# K19: viewers without a lease banned any peer

Status: fixed

Found by a model reviewing the times to return. Four viewer ids banned any peer from a shard, and two sufficed in the 30 s after an election.

**Cause.** The shard forgot ended leases, so it had two exceptions for true reports without proof.

**Fix.** The proof is now logged ([K10](K10.md)), and both exceptions are gone. Two ids that do get a lease on a peer can still ban it falsely: the tracker never sees the bytes.

**Second fix.** Beyond a peer's last 64 viewers the proof was a Bloom filter, which by calculation matched 15% of strangers once the peer had served 320 viewers, and 85% at 1,064. Four matches banned.
`LeaseHistory` now keeps a 31-bit hash of up to 8,192 viewers, and then drops the older half. Any two of them ban, so the second threshold is gone. Long histories are logged by patches, and share 1/32 of the shard's heap.

**What remains.** Bounded memory must forget or guess, and it now forgets. A corrupt peer escapes a late report if 4,096 other leases on it end first, or 64 while that share is full.
A leader of a build with the filter, which was never released, takes a long history's entries for accusers.

**Tests.** `ShardAnswerTest.viewersWithoutALeaseCannotBanAPeer` was an expected failure. `ShardRankingTest.peerWithThousandsOfViewersIsBannedByTwoOfTheFirstAndByNoStranger` replaces the test of four accusers.
`ShardCapacityTest.longLeaseHistoriesStayWithinTheirShareOfTheHeapAndTheLog` checks the bounds.
