# outage-5: servers' pauses lengthened the wait for a dead server

Status: fixed

Found by a model testing outages. After two pieces had each met a pause of 25 s of both servers, a viewer waited 13.4 s for a paused server beside an idle one. At ec8b68cd it waited 1.4 s.

**Cause.** Two long delays of a first byte in a row became the timeout, without a bound; see [paused-first-byte](paused-first-byte.md).

**Fix.** A delay counts up to 2.8 s, or four measured round trips, unless the round trip is beyond what is measured. A lower bound would time out every request to a server with a slow disk. The wait is now at most 3.1 s on a short path, and was 1.4 s in one run of the reproduction.

**Test.** `TransferPolicyTest.pausesOfNearServersLeaveTheTimeoutWithinTheDeadline` failed without the fix.
