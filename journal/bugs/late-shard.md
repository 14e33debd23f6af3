# late-shard: one shard with late commits stays on its tracker

Status: fixed

**Found** by a model reviewing the documents. It was then shown on five trackers with `election_timeout_ms` 3,000: with round trips of 1.3 s from a leader to both followers of one of its two shards, that shard had not moved after 50 s.

**Cause.** Such a leader only reported no exchanges, and `IsolationDetector` judges the sum over a tracker's shards.

**Fix.** A tracker reports its late shards, and for 2 minutes after they have left (`LateShardDetector`). The planners move them, and give it no leadership meanwhile. So a shard that is late everywhere tries each replica once in that time.
It stays if every follower has a slow disk or a late shard itself: a transfer would fail ([lists-5](lists-5.md)), or add to a general overload.

**Wrong guess.** That the cause must be the followers, so that a move could not help. It may be the links.

**Rejected.** Judging each shard by its exchanges, which also fall when its titles move away.

**Tests.** `IsolationTest.oneShardWithLateCommitsMoves` fails if the planners ignore the report; `HeldExchangesTest.leaderReportsCommitsThatHaveLongBeenLate` has the signal. In the reproduction, the shard has a new leader 16 s after the delay starts, and nothing else moves (1 run).

**Remaining limit.** A shard with late commits stays on its tracker if every follower has a slow disk or a late shard too.
