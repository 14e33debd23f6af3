# merge-4: a patch during a merge discards the second founding's map

Status: fixed

**Found** by a model testing the merge of [control-1](control-1.md). A cost patch just after the rejoin applied to the first cluster's old map, which then won as the later write.

**Cause.** My merge of the maps follows the rejoin, and nothing held changes back meanwhile.

**Fix.** From the merge of the table to that of the maps, changes get 503, for at most 2 minutes. Reads wait for the merged map.

**Test.** `MembershipFaultTest.secondFoundingRejoinsFirstWithItsTitles` checks that the refusal ends. `mapRequestsWaitForTheMergeOfTheMaps` holds a merge open, and fails without the refusal.
