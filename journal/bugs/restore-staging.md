# restore-staging: `restore` deletes a backup in `data_directory/restore`

Status: fixed

A lead from a model testing membership and restores, found by reading. An operator who copied backups to that obvious place lost them all at the first restore, even a failed one.

**Cause.** The tracker used that undocumented name for its staging directory, which it deletes before and after each restore.

**Fix.** It is now `.restore-staging`. Deleting only the names of a backup's entries was rejected, since an unpacked backup has those names.

**Test.** `RestoreStagingTest` fails without the fix.
