# operator-3: a restore soon after a key rotation loses titles and undoes withdrawals

Status: fixed

Suspected from reading `CatalogueFollower`, and reproduced by a model testing operators' procedures. It rotated keys as after a leak, and restored 15 s later. A title from after the backup was gone, and a withdrawn one played again.

**Cause.** Followers fetched new signatures at a random time within 10 minutes of a rotation. Trackers rejected the old ones, and the follower then discarded its record, the last evidence.

**Fix.**
- Account services fetch new signatures at their next poll. Servers spread that over 15 ms for each title, so a small catalogue does not wait either. One follower suffices to return a record.
- A rejected record is kept, logged as an error, and offered again with a backoff, so it returns if the operator puts the key back.
- A withdrawal or deletion that was rejected after a rotation stays in force on its follower until the catalogue has a later decision. Applying that to every rejection would let a trial cluster's withdrawal block the same title in production, so it requires that the key id has changed. Its first version could not be undone: [delivery-6](delivery-6.md).

**Limits.** Trackers must not accept a removed key, which may have leaked. So if every follower was down from the rotation until the restore, the operator must repeat the writes that the log names. Until then `title list` shows such a withdrawal as available, while followers refuse the title.

A lead in the same class was real too: a failed write of `.catalogue-ID.gz` was not repeated until the next change. It is now repeated at every poll and at the stop.

**Test.** Five tests in `ReturnedRecordsTest` fail without the fixes: those of new signatures, rejected records, a removed key's withdrawal and the failed write.
