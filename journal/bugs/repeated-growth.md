# repeated-growth: the shards' shares exceed the heap after `shard grow`

Status: fixed

Found by reading the fix of [trace-2](trace-2.md). Each addition within about 400 s of the last adds up to one more heap to the sum of the shares. I could not make a tracker exit.
New peer ids filled every shard of three trackers throughout, at under 2,000 a second. One run each:

| Shards | Ids | Heap, MiB | Most live MiB: at first; after the growth; after a kill |
|---|---|---|---|
| 3, 6, 12, 24 | Without passes | 256 | 58; 129; not run |
| 3, 12, 48 | Without passes | 256 | 59; 146; 155 |
| 3, 12, 48 | With passes | 512 | 105; 208; 240 |

A tracker leads only some of its shards, and the estimates are high. One that leads all of them, or a worse mix of state, might still run out.

**Fix.** The former shares are now weights, and a tracker divides its heap by the weights of its own replicas. The shares therefore always add up to the heap.

I had rejected that, since it lowers the earlier shards' limits, which was the cause of trace-2. But a moved title really is stored twice for 400 s. After a doubling, an earlier shard gets two thirds of its former share,
and reaches that exactly when 1.5 times the usual state fills the tracker's heap. Trace-2's shards, at 60%, are then at 90%, below the 95% at which joins are refused. That is computed; its reproduction was not run again, and it was [wrong](doubling-refuses-joins.md).

**Not built.** A limit on the sum of what the replicas really hold needs a follower's estimate of the state that it would have as a leader.

**Test.** `HeapDividerTest.sharesFitTheHeapAfterRepeatedGrowth` failed before. The test of the former shares now gives the tracker 1.5 times the heap, because its old values added up to more than the heap.
