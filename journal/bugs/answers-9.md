# answers-9: a running server never registers with a new cluster on overlapping addresses

Status: fixed

Found by a model testing second foundings. Three empty trackers replaced five, without a restore, and descriptors got 503.

**Cause.** The routing version fell, so the server ignored a follower's route. [restore-6](restore-6.md) adopted a new directory only if no replica of a silent shard had been asked.

**Fix.** It suffices that the shard's leader has not been asked.

**Test.** `RouteMonitorTest.unaskedLeaderOutdatesTheRoutesBesideAnAskedFollower` fails without the fix. The reproduction passes.
