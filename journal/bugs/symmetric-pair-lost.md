# symmetric-pair-lost: a new leader lists the failed pairs of a holder behind a symmetric NAT

Status: fixed

Found by a model [testing the tracker's core](../testing-core-0.5.md). A viewer reported `NO_PATH` for a holder of the class `DEPENDENT_MAPPING`. After one tracker's restart, every list for that viewer's address named the holder again, although a failed pair is excluded for 10 minutes.

**Cause.** Such a NAT gives the holder another port for each tracker. `Paths.computeOriginKey` includes the port, so `FailedPairs.forgetPairsOfOtherOrigin` takes the inherited failures for those of an earlier mapping.

**Fix.** For that class only the address identifies the mapping, also within a term. The logged key is the address's hash plus twice the port, so earlier records need no change.

**Cost.** Such a holder's failed pairs outlast a restart of its router.

**Tests.** `ShardReachabilityTest.failedPairOfADependentMappingOutlastsNewPortsButNotANewAddress` and `core/leader_change_forgets_failed_pair`.
