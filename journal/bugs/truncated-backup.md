# truncated-backup: `cluster init --from` confirms a restore that dropped manifests

Status: fixed

Found by a model [testing inputs](../testing-inputs.md). A backup of 56 titles on origins was cut inside an entry's header, or had zeros from there on, as after an interrupted copy. The command printed "restored 56 titles" and exited with 0, but 9 to 24 of the 27 manifests were missing. `status` then exited with 3. A cut inside an entry's data was refused.

**Cause.** A tracker extracts the upload with `ZipInputStream`, which takes anything but a complete header for the archive's end. The table and the maps are required, but manifests are not, since [a backup may lack one](incomplete-backup.md).

**Fix.** The command first opens the archive by its central directory, which a truncated file lacks. If a complete archive or a directory lacks manifests, it restores the rest and warns with their count and a title.
That left direct users of the API, and damage to only one of the two copies of an entry's name, which no checksum covers. So the tracker now stores the upload, and compares the entries that it extracts with the central directory.

**Cost.** A restore needs space for the archive as well as its content.

**Test.** `OriginTitleTest.restoreRefusesATruncatedBackupAndWarnsOfAnIncompleteOne`. `foundingRouteRefusesATruncatedBackup` and `restoreRefusesABackupInWhichEitherCopyOfAnEntrysNameIsDamaged` cover the tracker.
