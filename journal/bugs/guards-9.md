# guards-9: one viewer's retransmission loop got a healthy tracker declared unreachable

Status: fixed

Found by a model testing the guards. One viewer sent a small shard 1,000 heartbeats a second with `is_retry`, and the tracker lost the shard.

**Cause.** `ShardLeader` reports no load if over 90% of its exchanges are retries, and counted them before the rate limit.

**Fix.** It counts each sender's first exchange of a second, and one retrying sender never suffices. It costs a hash and a bit for each exchange.

**Test.** `HeldExchangesTest.leaderReportsItsLoadUnlessMostSendersRetry`. The reproduction moved no leadership.
