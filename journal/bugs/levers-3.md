# levers-3: a lost server keeps the PID of an earlier map

Status: fixed

Found by a model testing the operator's levers. After a push had moved a dead server's prefix, draining its former PID made `status` show it as drained, and exit with 0.

**Cause.** The registry stores a server's PID only while it is live.

**Fix.** `status` locates the stored address on the current map.

**Test.** `FleetTest.deadServerDegradesTheStatusEvenAfterTheShardsHaveForgottenIt` pushes a map after the server's death.
