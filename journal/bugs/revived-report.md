# revived-report: a restore brings back a report that the operator has discarded

Status: fixed

Found by a model testing [diverged histories](../diverged-histories.md). A backup had a drill's reported deletion, but not its discard. After the restore, an import deleted the title.

**Fix.** A pending record counts only in the epoch in which it was reported. Followers that still have theirs report them again at once.

**Limit.** A rollback of all disks to a moment between a report and its discard starts no epoch, so that report returns. `catalogue diff` shows it and its follower. The trackers cannot tell it from the report of a follower that has since been lost, which must stay.

**Test.** `divergence/restore_revives_discarded_deletion` failed before.
