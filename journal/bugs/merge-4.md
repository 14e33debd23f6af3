# merge-4: a patch during a merge discards the second founding's map

Status: fixed

**Found** by a model testing the merge of [control-1](control-1.md). A cost patch just after the rejoin applied to the first cluster's old map, which then won as the later write.

**Cause.** My merge of the maps follows the rejoin, and nothing held changes back meanwhile.

**Fix.** From the merge of the table to that of the maps, changes get 503, for at most 2 minutes. Reads still get the old map then, which stays a limit of control-1.

**Test.** `MembershipFaultTest.secondFoundingRejoinsFirstWithItsTitles` checks that the refusal ends. The refusal itself has no test.
