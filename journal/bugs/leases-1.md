# leases-1: a long lease history stopped the previous build's leaders

Status: fixed

Found by a model testing the second fix of [K19](K19.md), within 40 minutes of its commit. In a rolling upgrade from 4a97d165, a shard acknowledged nothing for 75 s, or one report banned a peer.

**Cause.** The fix put further viewers where that build expects a Bloom filter and its accusers. The false ban had been foreseen and wrongly accepted; the exception on a short filter had not.

**Fix.** The history has its earlier layout again. Further viewers are in a record of their own, which that build takes for the history of a silent peer.

**Test.** `ShardRankingTest.recordWithThePeersIdHasOnlyTheLatestViewers`.
