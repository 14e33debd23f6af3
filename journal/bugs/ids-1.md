# ids-1: a server's visit to a second cluster stops production's title

Status: fixed

Found by a model that tried to break the renumbering of [K7](K7.md). That had caused it. Staging had production's keys and `cluster_id`, and had deleted a title of the same name. A production server was started once with staging's URL, and production's title was then unknown.

**Cause.** Staging renumbered the record and added its deletion. The new id was free in production, so no check of the name applied.

**Fix.** Each renumbering has a time. A catalogue that has the title under its first id accepts the new one only if that time is in a lost period: between a backup and its restore. The server renames the file of a rejected id back (`FormerIds`).

**Limit.** Two such clusters still import each other's titles of unused names, as they do for ids that do not collide. A later restore of a backup from before the visit accepts the record, as in [history-8](history-8.md). For a rollback to disks from before the reuse, see [twin-2](twin-2.md).

**Tests.** `ReusedIdsTest.titleThatAnotherClusterRenumberedIsRejected` and `TitleSynchronizerTest.fileGetsItsOriginalIdBackIfTheCatalogueRejectsTheNewOne` fail without the fix. The reproduction passes.
