# quorum-4: a restore stops at a tracker whose disk is nearly full

Status: fixed

Found by a model testing quorums and disks, in 4 of 4 attempts. The first URL's tracker had 500 kB free. `restore` exited with "No space left on device", named no tracker, and never tried the healthy ones.

**Cause.** The disk probe passed, and the failure to extract the archive had a status that ends the command.

**Fix.** That failure is status 503, with the tracker's id. Nothing has been committed by then.

**Test.** `AdminWriteTest.trackerThatCannotStoreABackupLetsTheCommandTryAnother`.
