# fork-4: the removal of an emptied founder keeps two foundings apart

Status: fixed

Found by a model testing the merge of [control-1](control-1.md). During the partition, the first cluster removed a founder that seemed dead. Afterwards both refused writes.

**Cause.** I refused a founding with a removed member, since nothing would have told that tracker to leave it.

**Fix.** The merge tells it too, once. It rejoins as a removed tracker.

**Cost.** If it misses that call, it can stop writes until the operator stops it; `HEALTH` names it.

**Test.** `LayoutMergerTest.founderThatTheFirstFoundingRemovedStaysRemoved` replaces a test of the refusal. Only the reproduction, which passes, covers the call.

**Later.** The merge is deleted, and that cost with it: see [explicit founding](../explicit-founding.md).
