# retained-5: two losses misorder an old tracker's publication

Status: fixed

What [retained-4](retained-4.md) and [mixed-1](mixed-1.md) leave, found by reading. It was not run on real processes. A tracker of ec8b68cd has published under a used name, and only followers of that release saw it.

- An older backup is restored, and every follower adopts the version that this gives the title. A newer backup, which has a deletion or withdrawal of the name, is then restored on other empty trackers. The title is withdrawn.
- The title was lost before such a backup, by a rollback, a start on empty trackers or a second restore of one backup, and its follower returns only after the backup's restore. It counts as later than the backup, and may play.
- A follower of this release returns a deletion or withdrawal from after the backup, and one of ec8b68cd the later title, which is withdrawn. That needs servers to be upgraded before the trackers, against the documented order.

**Cause.** The title has no time. In the second case, both orders give the same backup and records, so no fix is possible.

**Considered, not built.** For the first case, every version below a backup's bound could count as untimed. That would extend the second case to titles that do have a time.

**What to do.** Back up after an upgrade, or repeat the last write to the name.

**Test.** `MixedReleaseRestoreTest.untimedPublicationOutlastsAnAbandonedRestoreOfAnOlderBackup` is an expected failure for the first case.

**Cause removed.** No times order two histories, and no restore rewrites a version. The title is [reported](../diverged-histories.md), and plays on the followers that have it until the operator decides. An import keeps a withdrawal of its name and says so; an older deletion does not stop it.
`CatalogueMigrationTest.untimedPublicationIsNotWithdrawnByAnOlderDeletionOfItsName` replaces the test above.
