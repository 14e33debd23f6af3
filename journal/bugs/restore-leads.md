# restore-leads: a restore skipped its confirmation, and forgot pinned splits

Status: fixed

Two leads from reading the code, confirmed by tests only.

**Confirmation.** The check for existing maps used the tracker's own map, so one that lacked it replaced the cluster's maps without asking. It now reads `maps/head` in the transaction that starts the restore. `ControlBackupTest.trackerWithoutTheMapAsksBeforeReplacingIt` fails without that read.

**Splits.** Pins are in the layout, which a restore does not adopt. It now splits each title again whose pin has not ended, over as many shards as there are. `AdminWriteTest.restoreKeepsAPinnedSplitAndIsRefusedAfterALaterWrite` fails without that.
