# feeds-5: a stream of keep-alives ended polling if it was refused first

Status: fixed

Found by a model that tried to break the fixes to maps. It is another trigger of [alto-8](alto-8.md): the poll after a refusal stored no mark, so the next stream resumed.

**Fix.** Any poll that finds maps which no stream delivered stores the mark.

**Test.** `MapFollowTest.pollingContinuesIfARefusedStreamThenDeliversOnlyKeepAlives` failed before the fix.
