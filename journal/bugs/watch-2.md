# watch-2: another shard assigns a failed pair again

Status: open

Found by a model testing `watch`. Two viewers whose path had failed went on to further titles, and were paired again after 70 and 105 s, once in each new shard. The cost is one more failed attempt, while another source delivers.

**Cause.** Each shard keeps its own `FailedPairs`, and takes a report only about a source that it has assigned.

**Not attempted.** A viewer that remembered its failures could skip the attempt, but the shard would still assign the pair. To prevent that, a join must carry the viewer's failed sources with their mappings, which changes the protocol.

**Test.** `FailedPairTest.failedPairIsNotAssignedByAnotherShard` is an expected failure. The same within one shard passes.
