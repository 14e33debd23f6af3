# late-shard: one shard with late commits stays on its tracker

Status: open

Found by a model reviewing the documents, which had been changed to match. By reading, a shard whose commits are 1 s late refuses every exchange, but moves only if all shards of its tracker do.
It was not reproduced on real trackers.

**Cause.** Such a leader reports no exchanges, and `IsolationDetector` judges the sum over a tracker's shards.

**No fix was built.** A leader that handed over by itself would get the shard back, since the controller keeps the counts of leaders equal. The controller would have to avoid one tracker for one shard.
A tracker's shards share its disk and its links, so the likely cause of one late shard is its followers, and a move to those would not help.

**Test.** `IsolationTest.oneShardWithLateCommitsMoves`, an expected failure.
