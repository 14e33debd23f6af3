# peers-6: one accuser banned a peer during an upgrade

Status: fixed

Found by a model testing the fix of [lists-8](lists-8.md), which caused it. A tracker of the unreleased build b1a40228 took over a shard from a new one, and one report of corruption banned each of 6 peers.
Upgrades from ec8b68cd were not affected.

**Cause.** That build takes every long record of the kind for a lease history, and read the new record's reputation as an accuser of the same peer.

**Fix.** The record stores the peer's id inverted, so such a build attributes it to a member that does not exist.

**Test.** `ShardAnswerTest.onlyTheLeaseHistoryStartsWithThePeersId`.
