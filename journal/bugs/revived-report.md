# revived-report: a restore brings back a report that the operator has discarded

Status: fixed

Found by a model testing [diverged histories](../diverged-histories.md). A backup had a drill's reported deletion, but not its discard. After the restore, an import deleted the title.

**Fixed for restores and forced recoveries.** A pending record counts only in the epoch in which it was reported. Followers that still have theirs report them again at once.

**A rollback** of all disks to a moment between a report and its discard starts no epoch, so that report returned. The trackers cannot tell that rollback from a restart after which the follower was lost, and a report must outlast a restart.

**Cause.** An import could do something irreversible, although any report may be one whose discard has been lost.

**Fix.** An import destroys no file. Trackers mark each title that it deletes or replaces, and servers rename that file to `.discarded`. The cost is that the operator removes those files, on the servers that had not deleted them before the loss.
To keep the title in service too, an import skips a report from before the latest cold start, until a follower repeats it or `--follower` selects it.

| Option | Why not |
|---|---|
| Only the second rule | A drill's server that was stopped before the discard repeats its report when it starts. A rollback that restores the trackers' memory has no cold start |
| Only the first rule | The file survives, but the title stops until it is published again |
| Drop reports at a cold start, as at a restore | A restart would lose the only copy of a write whose follower has died |
| Import a deletion as a withdrawal | It does not adopt an acknowledged write, and an imported replacement would still expire |
| Make a discard a write to the title, which followers report after a rollback | The import can precede those reports. Discarding a drill's write would also turn a real lost write to that title into a conflict |

**Tests.** Both variants of `divergence/restore_revives_discarded_deletion` failed before. `LateReportTest` and `TitleSynchronizerTest.importedDeletionOnlyRenamesTheFile` cover each rule, and `DivergenceModelTest` checks the mark after every import.
