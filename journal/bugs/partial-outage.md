# partial-outage: a tracker keeps a shard whose port or replies are blocked

Status: open

Found by a model that tried the fix of [https-outage](https-outage.md) with other faults, on three trackers with six shards and one server.
It dropped the datagrams to one serving port of a shard's leader, or all datagrams that the leader sent. Within 20 s, an HTTPS viewer of that shard got `NO_SOURCE` beside the live server.
The shard stayed, and `status` exited with 0. When all datagrams to the tracker are dropped, the shard moves. Viewers keep the direct path.

**Cause**, from reading. `IsolationDetector` judges a tracker by all its shards together, so one that hears a server hides one that does not. With few viewers, nothing reveals lost replies, since the server's datagrams still arrive.

**Test.** The system test `load/partial_datagram_outage_keeps_shard` and its variant `outbound` are expected failures.
