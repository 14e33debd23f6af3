# runbook-7: a change of leader forgot a failed pair

Status: fixed

Found by a model following the runbook. After a tracker's restart, a viewer dialled the same unreachable peer at its next refresh, not after 10 minutes.

**Cause.** `FailedPairs` was only in the leader's memory.

**Fix.** The record of [lists-8](lists-8.md) has the pairs, and a hash of the source's mapping, so that a change of mapping during an election still ends them.

**Test.** `ShardReachabilityTest.failedPairOutlastsAnElectionButNotAChangeOfMappingDuringOne`.
