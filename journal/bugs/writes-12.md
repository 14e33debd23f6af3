# writes-12: `restore` refused a copy whose maps were taken before its table

Status: fixed

Found by a model testing publishing, backup and restore. One map version was published between the two copies. No title and no policy could then be restored. It is a sibling of [restore-9](restore-9.md).

**Cause.** Any map version below the table's counted as damage.

**Fix.** Maps that are intact up to their last file are restored, and the result names the version that they lack. A gap, a damaged file or an empty `maps/` is still refused. The merge of a second founding stays strict.

**Test.** `RestoreTest.mapsThatWereCopiedBeforeTheTableAreRestored` failed before the fix.
