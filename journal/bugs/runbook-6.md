# runbook-6: no server copies a title from a drained server

Status: fixed

Found by a model that followed the runbook. After `policy drain-server 1`, its replacement never got the titles that only server 1 had.

**Cause.** A copy used the viewers' location, which omits drained servers.

**Fix.** After two failures, a copy locates the title with `include_drained=true`. Such a location does not mark a successor as served.

**Cost.** A drained server's uplink can carry copies.

**Test.** `ServerOperationTest.titleIsCopiedFromADrainedServer` fails without the fix.
