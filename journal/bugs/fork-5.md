# fork-5: a merge leaves a pinned split on a replaced id

Status: fixed

Found by a model testing the merge of [control-1](control-1.md). The first cluster had split a title that the second renumbered. Viewers then got the new id, unsplit.

**Cause.** Only a registration passed a split on to a successor.

**Fix.** The merge does too, also for a replacement in the other founding.

**Test.** `LayoutMergerTest.replacementInheritsASplitOfTheOtherFounding`. The reproduction passes.
