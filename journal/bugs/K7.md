# K7: rolled-back or empty trackers can reuse a title id

Status: open

From the journal. After every tracker's disk is rolled back, only a hold of 7 s kept a registration from taking a lost id.

**Narrowed.** The hold counted from the process's start, so it could end before the cluster had formed. It now also lasts 2 s from the first confirmed copy, and a returned id makes the catalogue skip a block ([restore-2](restore-2.md)). A collision no longer destroys a file or a follower's record.

**What remains.** If no server or account service runs, trackers whose disks were all rolled back are in a state that they were once rightly in. Nothing tells them apart, so they assign the next id again, and lack later withdrawals until a follower returns. Skipping a block at every start would use up the 2^20 ids: each skip takes at least a sixteenth of the rest.

**What to do.** Start a server before publishing, or run `node recover --accept-data-loss`, which starts an epoch.

**Test.** `ControlBackupTest.rolledBackDisksDoNotReuseAnIdThatNoFollowerReturns` is an expected failure.
