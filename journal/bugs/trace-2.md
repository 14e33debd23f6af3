# trace-2: `shard grow` made the existing shards refuse joins

Status: fixed

Found by a model testing operations under load. Doubling three shards, which were about 60% full, gave 5,806 `OVERLOADED` refusals in 190 s on nearly idle trackers. It was a regression of [core-1](core-1.md).

**Cause.** The heap was divided by the number of replicas. The new, empty ones halved the others' share at once, but titles move over 2.5 minutes, and their records stay for 330 s more.

**Fix.** The earlier shards keep their former share during the addition, and for about 400 s after it. The reproduction had no refusal in 90 s.

**Rejected.** Shares in proportion to the replicas' records would let one flooded shard take the others' room.

**Cost.** Meanwhile the shares add up to as much as twice the heap, or [more](repeated-growth.md), so a flood of ids into every shard is bounded less tightly. A tracker that restarts in those last 400 s uses the smaller shares at once.

**Test.** `HeapDividerTest`. It tests the class that the fix added; only the reproduction covers its use by the tracker.
