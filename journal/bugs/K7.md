# K7: rolled-back or empty trackers can reuse a title id

Status: fixed

From the journal. After every tracker's disk is rolled back, only a hold of 7 s kept a registration from taking a lost id.

**Narrowed.** The hold counted from the process's start, so it could end before the cluster had formed. It now also lasts 2 s from the first confirmed copy, and a returned id makes the catalogue skip a block ([restore-2](restore-2.md)). A collision no longer destroys a file or a follower's record.

**Narrowed again.** A server's content directory holds its copy of the catalogue, also while it is stopped. Before `publish` registers a new title, it sends the signed record of the highest id there, and trackers that lack it skip a block. The record is not merged, since it may be a drill's. File names were rejected as evidence: any stray `999999.title` would use up the ids. This costs one read of those copies for each run. `ServerOperationTest.publicationOnEmptyTrackersSkipsTheIdsOfAStoppedServer` fails without it, as the reproduction on real processes did.

**Narrowed for rollbacks.** An earlier argument held that rolled-back trackers cannot know their state, and that skipping a sixteenth of the ids at every start would use them up. Neither rules out a small skip, made only when all trackers have been down at once. A starting tracker now asks the others whether one has kept running (`ColdStartDetector`). If none has, the next registration skips a random 1 to 2 in 1,024 of the remaining ids. By calculation, 470 such starts with a publication after each use half of the ids. `StoredDataTest` expected the next id after such a start, and now expects the gap.

**Fixed: the loss of the earlier title.** Its file was kept, but its record stayed outside the catalogue for good. Followers now return such a record too, and the trackers adopt it under a new id (`ReusedIds`). Its history names the original id, by which servers find the file, also a quarantined one, check its digest and rename it.
On real processes, both titles play afterwards, and a lost withdrawal binds; before, the earlier title was unknown. That run also showed that my first version skipped a sixteenth of the ids for each title.

A title is not renumbered if its name has another current title, unless a returned history has replaced that. Otherwise a server from a second cluster with the same keys would replace or delete production's titles, since both clusters start at id 0. The exception is a title from between a backup and its restore ([ids-2](ids-2.md)).

Testers found more faults around the renumbering: [reuse-2](reuse-2.md), which is open, [twin-1](twin-1.md) to [twin-4](twin-4.md), [reuse-3](reuse-3.md), [reuse-4](reuse-4.md), [ids-1](ids-1.md), [ids-3](ids-3.md), [ids-5](ids-5.md), [ids-6](ids-6.md), [ids-7](ids-7.md), [fork-1](fork-1.md) and [fork-3](fork-3.md). It was kept, since without it the title and its withdrawal are lost. Its cost is that a second cluster with the same keys and `cluster_id` also gets the colliding titles of unused names from a visiting server.

**Why the reuse itself stays.** Empty trackers that no follower reaches have the same disks, configuration and requests as at a first start. Without zones, that start must assign id 0, which programs written for both releases expect. With zones, the first id is random ([control-1](control-1.md)).

**What remains.** The earlier title is missing until a follower is back, and its viewers must open it again. A restore into that cluster is refused, and needs a new one. If the name was reused too, the new title does not inherit a lost withdrawal. [twin-2](twin-2.md), [ids-2](ids-2.md) and [fork-3](fork-3.md) each name a further limit. For any of this, no server or account service runs, the registration comes from a directory without a recent copy or through the API, and one of these holds:

- The trackers have no title and no zones.
- The rollback lost more ids than the gap, at first about 1,000.
- The copy is of a stopped cluster. Both histories then draw their gap from the same 1,024 values. With 500 titles in each, a tester found shared ids in 8 of 15 pairs; with one title each, the calculated chance is 1 in 1,024.

**What to do.** Restore, or start a server, before publishing.

**Tests.** `ReusedIdsTest` and `ReusedNameTest.titleWhoseIdEmptyTrackersHaveReusedReturnsWithItsServer` cover the renumbering. That one and `TitleCopierTest.renumberedTitleGetsOnlyItsOwnFile` fail if no file is renamed. `ControlBackupTest.emptyTrackersDoNotReuseAnIdThatNoFollowerReturns` and `ColdStartTest.rollbackThatLostMoreIdsThanTheGapReusesNone` are expected failures.

**Fixed by reporting.** Empty trackers now wait for `cluster init`, and the renumbering is deleted. After a rollback or an empty `init`, an id can still be reused, for the reason above, but nothing is lost: a pass [names its content](../pass-binding.md), the earlier title is [reported](../diverged-histories.md) and keeps its file, an import applies its withdrawal to the name, and prints the command that publishes it again.
`DivergenceTest.lostTitleWhoseIdIsReusedIsReportedAndNotRenumbered`, `rollbackThatLostMoreIdsThanTheGapIsReported` and `DivergedCatalogueTest.titleWhoseIdWasReusedIsPublishedAgainByThePrintedCommand` replace the tests above, with the same faults.
