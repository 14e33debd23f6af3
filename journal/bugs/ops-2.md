# ops-2: a running server never found trackers that were restored at other admin URLs

Status: fixed

Found by a model following the runbook, which allows other addresses and promises that no server restarts. Nothing was handed back, so a withdrawal after the backup stayed lost, and `/readyz` gave 200.

**Cause.** [restore-6](restore-6.md) covered only other datagram addresses. `trackers.urls` was read once, and the runbook did not say to correct it.

**Fix.** While no tracker answers, a server reads that setting from its file every 10 s. The finder proposed a restart in the runbook, but that would have weakened the promise. An account service does restart, as it already must for its `exchange_urls`.

**Limit.** A value from the environment cannot change, and neither can the trust file.

**Test.** `TrackerDiscoveryTest.correctedUrlsAreUsedOnceNoTrackerAnswers` fails without the reload. The command's part has only the reproduction, which passes without a restart.
