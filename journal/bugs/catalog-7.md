# catalog-7: a paused server blocks a copy in a shared directory

Status: fixed

Found by a model testing publishing and servers. The other server did not have the title after 330 s.

**Cause.** The copy's lock had no timeout.

**Fix.** The holder writes to its lock file after each piece. After 2 minutes without that, another server deletes the lock and the partial file, and starts again. A holder that resumes writes to unlinked files, and stops at its next check of the lock.

**Cost.** The interrupted copy's pieces are fetched again.

**Tests.** `TitleCopierTest.copyIsTakenOverFromAHolderThatHasStoppedRenewing` and `resumedHolderLeavesItsSuccessorsFilesAlone` fail without the fix.
