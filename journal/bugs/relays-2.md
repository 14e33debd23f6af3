# relays-2: a stale `offered-until` skipped the restart hold

Status: open

A viewer was listed with all its slots 4 s after its previous process had been killed, in two cases:

- That process was of release dc6fd203, which does not write the record, and this release had used the directory earlier.
- A copy of the state directory, made 72 s earlier, was moved into place. A rename keeps the file's change time.

The new process refuses the earlier tickets, so it ran no excess uploads.

**Cause.** Nothing tied the record to the latest process that had used the directory.

**Fix.** The record includes the directory's change time, and counts only while that is equal. A copy has another one, and a start of dc6fd203 or ec8b68cd replaces `map-version-copy`.
Any other write to the directory after the last record only costs the hold.

**Open.** A rollback of a whole file system's snapshot keeps both change times, so it is not detected: the directory is then the same as if no later process had run. Only state outside the snapshot could show it, such as the shards' own, or a second record on another file system, or else every restart must be held. None of these has been built.

**Tests.** `OfferLogTest.provesNothingAfterAProcessThatKeptNoRecord` and `provesNothingFromACopyWithAnOldChangeTime`. Expected failure: `viewer/snapshot_rollback_skips_hold`, whose peer is listed 13 s after the kill.
