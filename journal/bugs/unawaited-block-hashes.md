# unawaited-block-hashes: replacing disks in turn loses block hashes

Status: fixed

Found by a model testing storage. `status` exited with 0 while a new disk had 3 of 150 trees. After three such replacements, 125 trees were gone, and nothing said so.

**Cause.** Only missing manifests were reported, and only as of the last scan, so `status` could also be ready just after a tracker had returned without a new title's manifest. A damaged file was noticed only when it was read, and a damaged tree never.

**Fix.** `/ready` and `status` [wait for a complete pass](../file-copies.md), and `status` makes each tracker start one. Trackers verify their files in the background and fetch damaged ones again. `status` names the titles whose manifest or tree no tracker has. A lost manifest of a title that has been replaced no longer makes it exit with 3.

**Cost.** A new disk is ready later, and `status` takes up to 2 s longer while a tracker copies.

**Tests.** `MetadataDurabilityTest`, `OriginTitleTest.backupSucceedsOnceTheTitleWithADamagedManifestIsReplaced`, `origins/new_disks_lose_block_hashes` and `origins/random_replacements`.
