# Testing the fix of retired-quorum

A model that had not written the fix of [retired-quorum](bugs/retired-quorum.md) tested it briefly with real trackers on one machine. Each case ran once on a build, unless noted.

## Finds

| Find | Kind | Status |
|---|---|---|
| [survivor-follows-retired](bugs/survivor-follows-retired.md) | A lost write, after a start that the runbook forbids | Fixed |
| [mutual-retirement](bugs/mutual-retirement.md) | Two clusters, after a recovery that the runbook forbids (2 of 2 runs) | Open |

Neither was run at 92c502a9. The first script needs the retired trackers to elect a leader after a restart, which the fix of [K12](bugs/K12.md) made possible.

## What held

No legitimate tracker stayed stopped or refused in these cases:

- After `node remove`, with the removed tracker still running, another member returned under its own id with an empty disk.
- The three founders were rolled back to before that removal, beside the replacement. The cluster took the replacement's table, and kept every write.
- Two paused trackers of 92c502a9 were retired, elected a leader, and met a survivor of this version. They stopped serving, and its write remained.
- `restore/removed_tracker_runs_recovery`, `restore_on_other_addresses`, `lost_history_wins_election` and `recovery_drops_write_on_running_trackers` pass with the new fix.

## Review

- The fix changed no existing test's checks. The harness only gained a private `/dev/shm`.
- "The recovered side always wins" was false, for both finds. The entry is corrected.
- [foreign-watermark](bugs/foreign-watermark.md): its system test passes, and reading found no fault.
- [watermark-lock-race](bugs/watermark-lock-race.md): only read, and no fault found. A probe never holds the byte that the owner tries.

## Not tried

- A survivor of 92c502a9, which has neither fix.
- A retired quorum that starts an epoch of its own. A survivor without a leader would follow it again.
- A write sent to a survivor without a leader, which may forward it to a retired seed.
- A new tracker whose seeds include the retired ones, while they still have a leader.
