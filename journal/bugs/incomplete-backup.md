# incomplete-backup: `backup` succeeds without a manifest that no tracker has

Status: fixed

If every tracker's copy of the manifest of a title on an origin was damaged, `backup` left it out and exited with 0. The timer then went on deleting old backups, which had the only good copies.

**Fix.** The command compares the archive with its own control table. It keeps the file, since the rest is worth having, but deletes no old backup, records no successful backup, and exits with 1.
Refusing the whole backup would have let one damaged title stop the backups of the policy and the maps.

**Test.** `OriginTitleTest.backupFailsWhileEveryCopyOfAManifestIsDamaged`. Without the fix the command exits with 0.
