# core-4: twelve viewers' false retries caused false overload

Status: fixed

Found by two models, testing the trackers and the guards. Beside 3,000 viewers, 12 ids sent each shard a `REFRESH` with `is_retry` every 0.8 s. Idle trackers refused 32 to 56% of the joins.

**Cause.** `LossSampler` took a sample from each link every 700 ms, while an ordinary viewer gives one in 20 s. Eight retries above 4% set a packet limit.

**Failed attempt.** One sample for each viewer in 15 s still left 38% refused. By reading, the twelve then counted together every 15 s, once for each serving thread, and the estimator
dismisses a brief loss only once in 20 s.

**Fix.** `RetryQuota`, one for each tracker, excludes a viewer from the sample for 60 to 120 s after each counted retry. Its other exchanges are excluded too, so a loss that
affects everyone is measured without bias, and viewers with a bad path mostly drop out. The random duration scatters a group. Retries during an exclusion must not extend it: with half a million viewers in
65,536 entries, a real overload would then exclude them all.

**Measured.** 2 of 180 joins were refused in the first 30 s, when the twelve first counted, and 0 of 354 in the next 60 s, with no pace.

**Many ids.** The flag cannot be verified, so ids that send 4% of a tracker's list requests still fake a loss. But a true limit drops servers' datagrams too, and their credentials are not free. While under 2% of
those are retries, the usual joins pass ([core-3](core-3.md)); `NodeAdmissionTest.usualJoinsPassUnderALimitThatOnlyViewersReport` shows it.

**What remains.** Such ids still start a pace. Ignoring the loss altogether would hide a limit that only viewers' datagrams pass through.

**Test.** `OverloadControllerTest.retriesOfTwelveViewersBesideManyOthersRefuseNoJoinForLong`.
