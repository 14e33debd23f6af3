# revived-report: a restore brings back a report that the operator has discarded

Status: open

Found by a model testing [diverged histories](../diverged-histories.md). A backup had a drill's reported deletion, but not its discard. After the restore, an import deleted the title.

**Fixed for restores and forced recoveries.** A pending record counts only in the epoch in which it was reported. Followers that still have theirs report them again at once.

**Open for rollbacks.** A rollback of all disks to a moment between a report and its discard starts no epoch, so that report returns. `catalogue diff` shows it and its follower. The trackers cannot tell that rollback from a restart after which the follower was lost, and a report must outlast a restart. Adopting a deletion only once a follower has reported it again would close this; it was not built.

**Test.** `divergence/restore_revives_discarded_deletion` failed before. Its variant `rollback` is an expected failure.
