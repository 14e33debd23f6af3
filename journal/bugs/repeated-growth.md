# repeated-growth: the shards' shares exceed the heap after `shard grow`

Status: open

Found by reading the fix of [trace-2](trace-2.md). Each addition within about 400 s of the last adds up to one more heap to the sum of the shares. I could not make a tracker exit.
New peer ids filled every shard of three trackers throughout, at under 2,000 a second. One run each:

| Shards | Ids | Heap, MiB | Most live MiB: at first; after the growth; after a kill |
|---|---|---|---|
| 3, 6, 12, 24 | Without passes | 256 | 58; 129; not run |
| 3, 12, 48 | Without passes | 256 | 59; 146; 155 |
| 3, 12, 48 | With passes | 512 | 105; 208; 240 |

A tracker leads only some of its shards, and the estimates are high. One that leads all of them, or a worse mix of state, might still run out.

**Considered, not built.** The earlier shards must keep their records, so only the added ones could get less. After three doublings they would get nothing, and refuse ordinary viewers as in trace-2.
A limit on the sum of a tracker's leaders would not cover the state that a failover brings.

**Test.** `HeapDividerTest.sharesFitTheHeapAfterRepeatedGrowth` is an expected failure.
