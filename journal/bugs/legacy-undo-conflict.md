# legacy-undo-conflict: an import refuses the lost undo of a withdrawal from before the upgrade

Status: fixed

Found by a model testing the operator's tools. The import said that both histories had written to the title.

**Cause.** The withdrawal had no write id, and versions alone never ended a withdrawal.

**Fix.** A record with write ids was written after the upgrade. With a higher version too, it follows one without. Between two records without write ids the conflict stays.
Giving migrated records a write id was rejected: tables that 92c502a9 has migrated would not have it.

**Tests.** `divergence/import_skips_undo_after_upgrade` and `CatalogueMigrationTest.undoAfterTheUpgradeIsImported`.
