# fork-2: a merge and the first cluster's `shard grow` wait for each other

Status: fixed

Found by a model testing my merge of layouts for [control-1](control-1.md). Both foundings had accepted `shard grow`, and were still apart after 200 s.

**Cause.** The merge waited for the first cluster's addition, which needed the trackers that only the merge lets rejoin.

**Fix.** If the layout cannot grow, for any reason, the merge commits the shard count as pending. The control leader starts that addition once it can.

**Cost.** Until then, `status` shows the first cluster's shards.

**Tests.** `LayoutMergerTest.addedShardsFollowAnAdditionOfTheFirstFounding` and `addedShardsWaitForEnoughTrackers`; before the fix, the merge threw in both situations. The reproduction passes.
