# open-5: a survivor without a quorum kept a server from the restored trackers

Status: fixed

Found by a model that tried to break [ops-2](ops-2.md). Two of three trackers were lost, and the backup was restored at another URL. A later withdrawal stayed lost.

**Cause.** The survivor listed the trackers from its own copy, so the server did not read `trackers.urls` again.

**Fix.** It also does so while its catalogue is not confirmed as current. Reading it at every poll was rejected: a file that is edited ahead of a restart would connect a healthy server to two clusters.

**Test.** `TrackerDiscoveryTest.correctedUrlsAreUsedBesideATrackerWithoutAQuorum` fails without the new condition.
