# restore-2: a publish on empty trackers took a used id and blocked every restore

Status: fixed

Found by a model testing backup and restore. A job that retried `publish` got id 0 while a server was returning 10,000 records. `restore` then failed with 409, also in the next new cluster, since the server had replaced its own record.

**Cause.** Registrations waited only on a tracker that had started with data, epoch 0 skipped no ids, and a follower discarded a contradicted record.

**Fix.**
- `RegistrationHold` delays registrations for 2 s after a tracker first has a confirmed copy. Followers retry every second until then.
- Followers return the highest id first. A returned id beyond the count proves a loss, so the next registration skips a block.
- A restore reserves the backup's ids in the transaction that checks for conflicts. Before, a registration between two batches could take one, and that record was dropped silently.
- Followers keep a contradicted record, and `publish` never overwrites another intact file ([catalogue-9](catalogue-9.md)).

**Limit.** Empty trackers cannot know that a restore is coming. Without a running follower this is [K7](K7.md). A random first id would avoid it, but changes the documented ids of every new cluster.

**Cost.** A new cluster's first registration waits up to 2 s.

**Tests.** In `ControlBackupTest`, `registrationsWaitAfterAFoundingARestartAndANewEpoch`, `idsSkipABlockOnceAReturnedRecordShowsALoss` and `registrationDuringARestoreTakesNoIdOfTheBackup` each fail with their part disabled. Its reproduction held in 3 of 3 runs.
