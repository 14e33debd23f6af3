# restore-disk: a restore does not leave a tracker whose disk has failed

Status: fixed

A lead from reading. A restore extracts the backup into the data directory, so on a hung disk the command would wait for its 30 minutes before trying another tracker.

**Fix.** It gets 503 while the disk probe fails or hangs, as map changes do.

**Test.** `DiskFailureTest.trackerWhoseProbeFailsIsNotReadyAndRefusesMaps` fails without the check. Its probe fails; a restore on a hung disk was not run.
