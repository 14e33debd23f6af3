# lists-3: lists cycled through seven unreachable servers

Status: fixed

Found by a model testing the lists. A viewer that reached none of the 7 nearest clusters reported each, and 40 lists never named the eighth.

**Cause.** A viewer's `AvoidedSources` had its last 6 failures, and a site is backed off for everyone only after two viewers' reports.

**Fix.** Up to 512 servers whose failures were displaced stay the last choice, with their sites, until the latest of those failures expires. That takes 4 bytes for each.

**Test.** `ShardAnswerTest.viewerThatReachesNoServerIsGivenEachOneOnce`. In the reproduction, the eighth list names the reachable server.
