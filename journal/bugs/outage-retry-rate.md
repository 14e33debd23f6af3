# outage-retry-rate: an outage of the trackers raises the clients' send rate by over half

Status: open

Found by a model [restoring a check](../restored-checks.md). `cases/packet-limit` allowed 1.5 times the normal rate, failed at 2.41 times, and was given an absolute allowance.

**Cause.** Hints lowered the normal rate, while a lost exchange still needs its attempts at each replica. The rate stays within the gate's allowance. No fix was tried.

**Test.** `OverloadTest.outageRaisesTheSendRateByAtMostHalf` is an expected failure, at 2.6 times.
