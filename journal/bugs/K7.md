# K7: rolled-back or empty trackers can reuse a title id

Status: open

From the journal. After every tracker's disk is rolled back, only a hold of 7 s kept a registration from taking a lost id.

**Narrowed.** The hold counted from the process's start, so it could end before the cluster had formed. It now also lasts 2 s from the first confirmed copy, and a returned id makes the catalogue skip a block ([restore-2](restore-2.md)). A collision no longer destroys a file or a follower's record.

**Narrowed again.** A server's content directory holds its copy of the catalogue, also while it is stopped. Before `publish` registers a new title, it sends the signed record of the highest id there, and trackers that lack it skip a block. The record is not merged, since it may be a drill's. File names were rejected as evidence: any stray `999999.title` would use up the ids. This costs one read of those copies for each run. `ServerOperationTest.publicationOnEmptyTrackersSkipsTheIdsOfAStoppedServer` fails without it, as the reproduction on real processes did.

**What remains.** No server or account service runs, and the registration comes from a directory without a recent copy, or through the API. Trackers whose disks were all rolled back are then in a state that they were once rightly in, and get a request that they could have got then. So they assign the next id again. Skipping a block at every start would use up the 2^20 ids: each skip takes at least a sixteenth of the rest.

**What to do.** Start a server before publishing, or run `node recover --accept-data-loss`, which starts an epoch.

**Test.** `ControlBackupTest.rolledBackDisksDoNotReuseAnIdThatNoFollowerReturns` is an expected failure.
