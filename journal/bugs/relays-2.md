# relays-2: a stale `offered-until` skipped the restart hold

Status: fixed

A viewer was listed with all its slots 4 s after its previous process had been killed, in two cases:

- That process was of release dc6fd203, which does not write the record, and this release had used the directory earlier.
- A copy of the state directory, made 72 s earlier, was moved into place. A rename keeps the file's change time.

The new process refuses the earlier tickets, so it ran no excess uploads.

**Cause.** Nothing tied the record to the latest process that had used the directory.

**Fix.** The record includes the directory's change time, and counts only while that is equal. A copy has another one, and a start of dc6fd203 or ec8b68cd replaces `map-version-copy`.
Any other write to the directory after the last record only costs the hold.

**A rollback of a whole file system** keeps both change times, so only state outside the snapshot can show it. Each record now has a marker in `/dev/shm`: an empty file, named after the directory's path, whose modification time is the record's end.
A record of this boot counts only if it matches the marker, and one of an earlier boot only if there is none.

**Cost.** An inode of shared memory for each state directory, until the reboot. A start is held for 47 s if the marker is missing: in a new container, and once after the upgrade.
The marker shows no process that ran with another `/dev/shm`, or with an earlier release, between the snapshot and the rollback.

**Tests.** In `OfferLogTest`, `provesNothingAfterAProcessThatKeptNoRecord`, `provesNothingFromACopyWithAnOldChangeTime` and `provesNothingAfterARollbackOfALaterProcessesRecord`. In `viewer/snapshot_rollback_skips_hold`, the peer was listed 13 s after the kill before.
