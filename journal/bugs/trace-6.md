# trace-6: a mass departure got a healthy tracker declared unreachable

Status: fixed

Found by a model testing operations under load. When 1,500 viewers of a title left with notice within 10 s, their tracker showed as not reached by clients, and lost its shard.

**Cause.** The rate of exchanges is compared with the number of recent senders, which counted those that had left for 15 to 30 s more. Viewers that a merge or a new boundary moves to another shard counted too.

**Fix.** A viewer stops counting with an exchange that has neither a demand nor a budget, or that makes it dormant. The reproduction exits with 0.

**Rejected.** Trusting the servers' heartbeats would hide a tracker that only viewers cannot reach.

**Left.** If nine tenths of a tracker's viewers vanish at once without notice, it cannot tell that from a cut, and gives up its shards. So it does if they leave in a term's first 15 s.

**Test.** `ShardLivenessTest.leaderExpectsNoHeartbeatsFromViewersThatHaveLeft`, which fails without the fix.

**Remaining limit.** If nine tenths of a tracker's viewers vanish at once, it gives up its shards as if it were cut off.
