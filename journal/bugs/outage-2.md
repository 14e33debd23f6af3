# outage-2: a stale account service refused a title whose withdrawal was undone

Status: fixed

Found by a model testing outages. The first of two services missed the undo, and 9 of 9 `openTitle` calls threw `TitleWithdrawnException` beside a current service.

**Cause.** The client took every 410 as final.

**Fix.** That of [outage-1](outage-1.md), at the same cost. A 410 is already marked as stale when no tracker has answered the poll before it for 1 s. It binds if no service is current.

**Test.** `MultiAddressClientTest.currentResponseIsPreferredToAStaleOne` failed without the fix. In the reproduction, 9 of 9 calls succeeded.
