# levers-4: a replacement drops a pinned split

Status: fixed

Found by a model testing the operator's levers. After `title split` and `publish --replace`, all new viewers went to one shard, while `status` still showed the name as split.

**Cause.** The operator names a title, but the pin is stored by id.

**Fix.** The replacement's transaction copies the split and its pin to the successor.

**Test.** `ReusedNameTest.replacementInheritsAPinnedSplit`.
