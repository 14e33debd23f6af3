# isolated-exchange-url: a viewer without UDP stayed with a tracker that was cut off

Status: fixed

Found by a model testing the SDK. Three of twelve viewers got no list for a whole partition, beside two working URLs. 92c502a9 has it too.

**Cause.** A 504, and a refusal by a replica that knows no leader, counted as a success of the URL.

**Fix.** Two such responses in a row select the next URL. They cause no backoff, because an election has them too.

**Tests.** `HttpsExchangeTest.transportLeavesATrackerThatReachesNoLeader` and `viewer/https_viewer_stays_on_isolated_tracker`.
