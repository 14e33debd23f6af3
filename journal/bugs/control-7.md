# control-7: a cut-off or empty tracker answered from its stale copy

Status: fixed

Found by a model testing the control group. With the first URL cut off, `title list` was empty, `policy show` had an old price, and `withdraw-title` said that the title was not in the catalogue. No command tried the second URL.

**Cause.** A failed refresh of the copy was taken for success. A refresh is no proof anyway, since a deposed leader answers as leader for a while.

**Fix.** `ControlStore.confirmCopy` commits an empty entry and then fetches from that leader. Concurrent readers share one (`ReadBarrier`). Reads of titles and policy, and every "not in the catalogue", need it, or get 503 after 4 s, before the client's timeout of 5 s. If every tracker gives 503, `title list` and `policy show` ask again with `allow_stale` and warn. An empty tracker refuses that too.

**Left local.** A location that the copy has is served without the control group, as promised. So is its 410: lifting a withdrawal because a copy is unconfirmed would be the worse error.

**Cost.** A control-log entry for each batch of reads, and 4 s for each cut-off URL. A script that reads without a quorum must add `allow_stale=true`. One reproduction of restore-1 did so in its setup, and needed that change.

**Tests.** `GuardedWriteTest.partitionedCopyServesItsTitlesAndDeniesNone` fails if the barrier's failure is ignored. `AdminClientTest.staleCopyIsReadOnlyIfNoTrackerHasACurrentOne` covers the fallback. Both variants of the reproduction held in 3 of 3 runs.
