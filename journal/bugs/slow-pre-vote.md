# slow-pre-vote: no new leader while the surviving disks are slow

Status: fixed

**Found** by a model running the system tests on 9bbc0362. In `load/slow_disks_and_dead_tracker`, each sync on two trackers takes 500 ms longer, and the third is killed.
Its shard had no leader for the remaining 50 s, and 17% of the needs of the worst 10 s were unanswered. In the first run it got one as the delay ended and the third tracker started. The other shards kept their leaders, and the lab found no violation.

**Not starvation.** It failed in 4 of 4 runs, with 10 to 17% unanswered. Each time one shard had no leader at the end, and once the control group too. It passed with `--control`.

**A regression.** In one run, dc6fd203 elected leaders for both groups of the dead tracker within about 11 s. It failed the test for other reasons, with 53% goodput and 1.35% unanswered.

**Evidence.** In the three runs in which I polled them, the survivors' `vote` files did not change during the outage, so no pre-vote succeeded. `ElectionBackoff`, the fix of [slow-elections](slow-elections.md), acts only after a real vote.

**Cause.** JRaft's pre-vote reads the last log id through the log's event queue, on the candidate and on the voter. Since [group commit](../group-commit.md), `LogWriter` serves the queues of all groups on one thread,
so those reads wait for the other groups' syncs, which is longer than the election timeout of 500 ms. The test was written before group commit, and [its passing figures](../leader-attribution.md#slow-commits) probably predate it too.

**Fix.** One run of the system test for each row, which adds to the one above:

| Change | From the kill to a leader | Unanswered in the worst 10 s |
|---|---|---|
| The caller answers that read itself when its group has no unwritten entries | 6.1 s | 2.01% |
| 64 appends in flight instead of 32, which were only 640 ms of ticks | Not recorded | 1.61% |
| The first election's timeout is four times the latest sync. The backoff had needed three elections | 3.1 s | 3.61%; another shard died, and the machine was busier |

Goodput was above 100% in each. The test's limit of 1% is still missed, for [another reason](slow-commit-retries.md).

**Test.** `DiskFaultTest.electionDoesNotWaitForTheWritesOfOtherGroups`, which timed out before the fix, and `ElectionBackoffTest`.
