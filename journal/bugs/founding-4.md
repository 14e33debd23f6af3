# founding-4: a merge lowers the routing version

Status: fixed

**Found** by a model testing the merge of [control-1](control-1.md). The version went from 312 to 48, so a server kept the second cluster's three shards, and some titles had no server.

**Cause.** Clients ignore a lower routing version, and my merge did not raise it.

**Fix.** The merge's last transaction raises it as a restore does. The repair by hand does not, so the runbook has servers and account services restart.

**Test.** `FoundingMergerTest.mergeRaisesRoutingVersionAboveSecondFoundings`.
