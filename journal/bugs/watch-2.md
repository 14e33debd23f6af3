# watch-2: another shard assigns a failed pair again

Status: fixed

Found by a model testing `watch`. Two viewers whose path had failed went on to further titles, and were paired again after 70 and 105 s, once in each new shard. The cost is one more failed attempt, while another source delivers.

**Cause.** Each shard keeps its own `FailedPairs`, and takes a report only about a source that it has assigned.

**Fix.** A viewer repeats its last three `NO_PATH` reports of the past 10 minutes to each shard that it joins, unless its own mapping has changed. That shard keeps those peers from this viewer alone.

**Rejected.** Adding them to the source's `FailedPairs`: reports without a lease could then fill that table and close the source to new viewers. The entry also gives no right to accuse the peer, which an avoided source otherwise does.

**Test.** `FailedPairTest.failedPairIsNotAssignedByAnotherShard`, which was an expected failure, and `ShardReachabilityTest.pairsThatFailedInAnotherShardGiveNoRightToAccuse`.
