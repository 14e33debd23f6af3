# final-1: two publications after a restore erase a returned withdrawal

Status: open

Found by a model testing the fixes of history-6 and history-7, in 3 of 3 runs. A title is withdrawn after the backup. After the restore, with every server and account service down, `publish --replace` runs with the same content and then with new content. When the servers return, the title is available.

**Cause,** by reading. The unchanged publication gives the record a current version, so `CatalogueEdit.registerTitle` no longer takes it for a restored one, and the replacement outranks the withdrawal. One version orders a record's state and its replacement alike; a fix probably needs one for each.

No fix has been tried. **Expected failure:** `ControlBackupTest.unchangedPublicationDoesNotLetAReplacementEraseAWithdrawal`.
