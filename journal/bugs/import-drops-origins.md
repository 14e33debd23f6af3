# import-drops-origins: an import adopts a title without its origins

Status: fixed

The manual had stated it. A model testing origins reproduced it: the import reported no conflict, `status` exited with 0, and the name gave a title with no source.

**Cause.** The record that followers return had no origins.

**Fix.** It [has them](../signed-origins.md). No follower has the manifest, so for a title that the backup lacks, the import warns and prints the `publish` command that computes it again. Until then `status` exits with 3, and the title that it replaced does not expire.
After a conflict, the printed command has the URLs too. It used to name a `.discarded` file that no server had. The trackers' log has only the hosts.

**Tests.** `origins/import_drops_origins`, `OriginRecordTest.lostTitleReturnsWithItsOrigins` and `OriginLifecycleTest.importedTitlePlaysAfterThePrintedCommand`.
