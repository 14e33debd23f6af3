# slot-count: the status page shows more slots than the servers have

Status: fixed

Found by a model that saw 1,001 slots for servers with 1,000, in 40 of 40 samples of one cluster.

**Cause.** Shards share a slot in time: one has it in some cells of the frame, and another in the rest. Each reported its busiest cell, so 500 and 499 whole slots beside a shared one became 501 and 500.
The sum also had the last budget of a shard that no longer heard the server, which the server had since given to others. In the run of [https-outage](https-outage.md), that made 211,624 of 160,000 slots.

**Promise 2 was not involved.** It holds for each instant, and the two shards' cells are disjoint: `SlotAllocatorTest.givesTheIdleCellsOfALeasedSlotToTheShardThatWouldGainMost` reaches this state with one slot.
The second kind of budget is unusable, since that shard lists the server no longer. No list or ticket reads the sum.

**Fix.** Budgets and leases are added in cells, and rounded once for each server. A shard in which the server is not live adds no budget.
The figure is still what the servers have offered, sampled up to 2 s apart, so it differs from their slots while budgets move.

**Test.** `ServerStateTest` gives 1,001 and 1,500 without the fix.
