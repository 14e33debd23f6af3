# https-outage: HTTPS viewers hide a tracker that gets no datagrams

Status: fixed

Found by a model testing under load. With 2,000 UDP and 600 HTTPS viewers, a tracker whose datagrams were dropped kept its shard for all 70 s.
It heard no server, so 1,970 of 2,250 HTTPS exchanges got `NO_SOURCE`, and `status` exited with 0.

**Cause.** `IsolationDetector` compared all exchanges with all members. Other trackers forward HTTPS exchanges, so 8% of HTTPS viewers were enough to pass its threshold.
They also diluted the share of retries, which reveals lost replies, and a server that turned to HTTPS counted as heard.

**Fix.** Only datagrams count, on both sides of each ratio. Counting them in the rate alone would declare a healthy tracker with only HTTPS viewers isolated.
A new leader does not know how its inherited members connect, so it subtracts the most HTTPS viewers that their rate allows. If few remain, its servers decide, as on a small tracker.
That rule also took a rate of 0 from 0 members for activity, and no longer does.

**Result.** In the same run, the shard moves after 5 s, and no exchange from 25 s into the outage is refused. With 60 UDP viewers it moves after 13 s. Each is one run.

**Tests.** `HeldExchangesTest.httpsExchangesHideNeitherLostDatagramsNorLostReplies`, `IsolationTest.trackerWithOnlyHttpsViewersIsJudgedByItsServers`, and two in `ShardLivenessTest`.
