# shard-growth-limit: `shard grow 4096` is accepted and cannot be undone

Status: fixed

**Found** by a model reading the code. I did not run it: an [earlier run](../../docs/interfaces.md) needed 4 to 5 cores for 256 idle shards on three trackers.

**Cause.** The only limit was that of the wire format.

**Fix.** Growth is refused beyond 64 replicas for each active tracker; the documented size is 6 to 9. The limit is a judgment, not a measured threshold. A founding is not limited, since an empty cluster can be founded again.

**Test.** `ShardAdditionTest.impossibleChangeIsRefusedAndRepeatedOneIsNot` fails without the limit.
