# final-1: two publications after a restore erase a returned withdrawal

Status: fixed

Found by a model testing the fixes of history-6 and history-7, in 3 of 3 runs. A title is withdrawn after the backup. After the restore, with every server and account service down, `publish --replace` runs with the same content and then with new content. When the servers return, the title is available.

**Cause.** A follower discards a record when it sees a higher version, and nearly every change took the time as its version. So a replacement, and even the merge of another returned record, erased a withdrawal that had not been returned yet. Earlier fixes had each exempted one case.

**Invariant.** Once all followers are back, a name is as if the lost writes had preceded the new ones: it has the last published content and the last decided state, nothing plays under a stopped name, and no title is deleted unless a deletion followed its last publication.

**Fix.**
- Only a withdrawal, an undo or a deletion gives an existing record the time as its version. Other changes increment it. The time of a replacement is in its successor's version.
- The catalogue stores the time of each id's last publication, and each name's latest returned state. After every merge, the titles that were published later inherit that state, unless an operator has decided since.
- A returned title under a name that was deleted since no longer takes the name.
- A withdrawal that gets 404 no longer changes the name's replaced titles.

**Rejected.** A second version in the record: followers store signatures of its present form.

**Measured.** `RestoreModelTest` draws writes before a backup, after it and after the loss, and mixes them with three followers' records in random order. Of 1,000 names, the old code got 164 wrong after a restore, 164 after a forced recovery and 219 after a rollback of all disks. The new code got none of 15,000 wrong for each (`-Dsowatch.restore.rounds=150`). With expiries and a follower that precedes the restore added, it got none of 3,000 wrong for each. The model has one loss, correct clocks and a mock of Raft. On real processes, the reproduction failed before and passed after, in one run each.

**Cost.** One more key for each title.

**Limits.** The order across a loss relies on the trackers' wall clocks. See also [two-losses](two-losses.md).

**Tests.** The model, and `ControlBackupTest.unchangedPublicationDoesNotLetAReplacementEraseAWithdrawal`.
