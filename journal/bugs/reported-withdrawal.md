# reported-withdrawal: trackers know of a lost withdrawal, and let the title play

Status: open

Found by a model testing [diverged histories](../testing-diverged-histories.md). After a restore, a new server and a new account service delivered a title whose lost withdrawal the trackers had on report.

**The first decision was wrong.** It left the report unenforced, since a drill's server must stop no viewer, and the test was changed to accept a warning in `status`.
But the operator was told that the title was withdrawn, and the access promise covers every party that reaches a tracker. A title that stops wrongly plays again after a discard; a delivery cannot be taken back.

**The two cases mostly differ.** Trackers lose writes only at a restore, a forced recovery or a start of all of them. They store the time of the latest. A reported withdrawal that is later cannot be their own, which is the usual drill. Any other binds the whole name, on trackers and followers, until the decision.
It is an overlay and no write: a discard ends it, an import sees no conflict, and a report of its undo lifts it. The first report fixes whether it binds, so a later restart changes nothing.

| Option | Why not |
|---|---|
| Enforce every report | A drill's server stops a production cluster that has lost nothing |
| Repeat `withdraw-title` automatically | That merges unasked. A discard would not end it, and every import would have a conflict |
| Compare the ancestry of starts, not clocks | Every write would carry it, and a drill from a backup before production's last start would bind |
| Enforce deletions too | The servers that saw a real one have no file left to deliver or copy, so it would mostly serve drills. `status` names the others |

**What remains.** A drill's withdrawal binds until the discard if production has restarted whole or been restored since. By [history-8](history-8.md), nothing tells that from a real loss.
If the new trackers' clock is behind by more than the time from the withdrawal to their start, they take it for a drill's, and only name the followers that lack it. The clock decides nothing about the import.

**Tests.** `divergence/reported_withdrawal_is_not_enforced` again requires that the title does not play, and `drill_server_joins_production` passes unchanged. `LateReportTest` has the boundary and the undo.

**Slow clocks.** A withdrawal that is dated after the trackers' present now binds too, since one of the clocks is wrong. The mistake is left only if their clock passes the withdrawal's time between their start and its first report. Test: `LateReportTest.reportedWithdrawalBindsIfTheClocksHaveBeenSetBackPastIt`.
That case is the expected failure `lostWithdrawalBindsIfASlowClockHasPassedItSinceTheStart`. Not tried: a follower that has kept running could report the record's age by its monotonic clock, to compare with the trackers' uptime.
