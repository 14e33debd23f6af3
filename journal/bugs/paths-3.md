# paths-3: a longer route with jitter stopped uploads without a bound

Status: fixed

Found by a model testing an attempt to remove the cost of [uplink-longer-route](uplink-longer-route.md). With 50 or 80 ms of jitter, 4 of 4 idle peers still offered no slot after 11 minutes.

**Cause.** The attempt took a varying delay for a queue, and restarted a yield's 10 minutes whenever three heartbeats in a row were 30 ms above its minimum. Jitter does that too.

**Fix.** The attempt was removed. The reproduction had passed on the restored code, and was not run again.

**Test.** `UplinkMonitorTest.jitterOfALongerRouteDoesNotProlongAYield` failed with the attempt.
