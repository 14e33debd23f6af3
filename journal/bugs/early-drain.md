# early-drain: `node drain` says "drained" after a missed poll

Status: fixed

**Found** by a model testing membership, as a lead. It was shown against a mock tracker, not on real ones.

**Cause.** A tracker that misses one poll seems to lead nothing, and no move to or from it seems due. The command took one such status for the end.

**Fix.** The status must show the node's new state, and another leader for each group in which the node is unreachable. While any tracker is not ready, five statuses in a row must agree.

**Cost.** 2 s more beside a tracker that is down. The drain of a dead tracker waits while one of its groups has no leader.

**Test.** `DrainCompletionTest` fails in each case without these rules.
