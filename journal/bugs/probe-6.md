# probe-6: after one restart of the live server, retired ones hid a withdrawal again

Status: fixed

Found by a model that tried to break the fix of [probe-1](probe-1.md), which caused it. With 18 retired servers, a cut-off account service still granted after 71 s.

**Cause.** Once all named servers had failed, the probe retried three random ones of all silent servers.

**Fix.** It always retries named servers, and asks omitted ones beside them.

**Test.** `WithdrawalProbeTest.namedServerIsRetriedBesideRetiredOnesAfterAFailure` fails without the fix.
