# K19: viewers without a lease banned any peer

Status: open

Found by a model reviewing the times to return. Four viewer ids banned any peer from a shard, and two sufficed in the 30 s after an election.

**Cause.** The shard forgot ended leases, so it had two exceptions for true reports without proof.

**Fix.** The proof is now logged ([K10](K10.md)), and both exceptions are gone. Two ids that do get a lease on a peer can still ban it falsely: the tracker never sees the bytes.

**Second fix.** Beyond a peer's last 64 viewers the proof was a Bloom filter, which by calculation matched 15% of strangers once the peer had served 320 viewers, and 85% at 1,064. Four matches banned.
`LeaseArchive` now keeps a 31-bit hash of 8,192 displaced viewers, any two of which ban. Only further ones enter the filter. Archives are logged by appending, and share 1/32 of the shard's heap.
A first version lengthened the history itself and dropped the filter, which caused [leases-1](leases-1.md) and [leases-2](leases-2.md).

**Third fix.** Anyone could get two ids, and so two leases. With a [login](../login.md), reports count once for each subject (`ShardAnswerTest.idsOfOneSubjectCountAsOneAccuser`). Two accounts, or two ids of a public catalogue, still suffice.

**What remains.** `ShardCollusionTest` shows both cases as expected failures. Neither can be fixed with today's messages:

- Two subjects with leases send the same exchanges whether the peer was corrupt or they lie, and the first must ban it. A higher threshold only changes the number of accounts. Telling them apart needs a source's signature on what it sends.
- Beyond 8,256 viewers, bounded memory must forget true reporters ([leases-2](leases-2.md)) or match strangers. A report that carried the tracker's proof of the lease would need no memory.

Both change the protocol of every client, and have not been tried.

**Tests.** `ShardAnswerTest.viewersWithoutALeaseCannotBanAPeer` was an expected failure. `ShardRankingTest.peerWithThousandsOfViewersIsBannedByTwoOfTheFirstAndByNoStranger` covers the second fix.
`ShardCapacityTest.longLeaseHistoriesStayWithinTheirShareOfTheHeapAndTheLog` checks the bounds.
