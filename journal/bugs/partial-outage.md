# partial-outage: a tracker keeps a shard whose port or replies are blocked

Status: open

Found by a model that tried the fix of [https-outage](https-outage.md) with other faults, on three trackers with six shards and one server.
It dropped the datagrams to one serving port of a shard's leader, or all datagrams that the leader sent. Within 20 s, an HTTPS viewer of that shard got `NO_SOURCE` beside the live server.
The shard stayed, and `status` exited with 0. When all datagrams to the tracker are dropped, the shard moves. Viewers keep the direct path.

**Cause**, from reading. `IsolationDetector` judges a tracker by all its shards together, so one that hears a server hides one that does not. With few viewers, nothing reveals lost replies, since the server's datagrams still arrive.

**Fix.** A shard's servers also count as silent once all their echoes have expired, which is when the shard lists none. `UnreachableShardDetector` finds a shard that stays silent for 10 samples while another shard hears a server.
It then moves like a shard with late commits, and `status` fails until it has. A shard on an overloaded thread is exempt. If all servers have left, or all trackers are cut off, no shard hears one and nothing moves.
Declaring the whole tracker isolated would also move its reachable shards, and would find nothing if the same port were blocked on every tracker.

**Limits.** The finding lasts 2 minutes and does not grow. While the fault lasts, balancing can return a shard, which is then without servers until it is found again. A cluster with one shard has nothing to compare.

**Tests.** `ShardLivenessTest.serverThatGetsNoRepliesIsSilentOnceItsEchoHasExpired`, two in `IsolationTest`, and the system test `load/partial_datagram_outage_keeps_shard` with its variant `outbound`.

`IsolationTest.shardDoesNotKeepReturningToANodeThatCannotServeIt` is the expected failure: 10 moves in 690 s, where an isolated tracker causes 4.
