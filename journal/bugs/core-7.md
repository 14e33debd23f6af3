# core-7: oversized records overloaded trackers

Status: fixed

Found by a model testing the trackers. Four viewer ids grew their records to 65,536 ranges, and each heartbeat made the leader log and index all of them.

**Cause.** The range total was checked only for new titles, and the limit on a sender's rate counted exchanges, not their work.

**First fix.** The resulting size is checked, and records over 256 ranges share one rate. But one id could use all of that rate: each tracker wrote 5 MiB/s, and on a very busy machine 23% of the joins were refused.

**Fix.** Each such peer also has a rate of its own, which is what an ordinary record costs at 20 exchanges a second. An `AUDIT` reads one page, and is no longer charged.

| The reproduction, on four cores | Joins refused | Busiest thread, waiting for a processor included | Writes |
|---|---|---|---|
| First fix, beside two other clusters | 3 of 222 | 22% | 5 MiB/s |
| This fix, beside two other clusters | 1 of 192 | 32% | 1 MiB/s |
| This fix, alone | 0 of 228 | 3% | 1 MiB/s |

So on a shared machine, most of a thread's load is the wait for a processor.

**Third fix.** About 25 ids with the largest records used up the shared rate, and a peer with 300 ranges was then refused too. A smaller record now has a deeper reserve, which larger ones cannot reach.

**What remains.** An exchange's work grows with the record, so a bound on the shard's work must refuse some below 20 a second. By calculation it now takes about 700 ids to delay that peer's heartbeats.

**Test.** `ShardCapacityTest`, and for the second fix its `frequentExchangesOfLargeRecordsLogLittleAndDelayNoOtherPeer`; for the third, `largestRecordsThatExhaustTheSharedRateShutOutNoSmallerOne`.

**Remaining limit.** A peer with over 256 ranges in a shard can get `OVERLOADED` below its rate limit.
