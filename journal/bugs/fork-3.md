# fork-3: a deletion before a merge leaves a renumbered title's other id

Status: fixed

Found by a model testing the merge of foundings ([control-1](control-1.md)). That id stayed withdrawn, and its files were kept.

**Cause.** A deletion only withdraws an id that it did not name.

**Fix.** If either id is deleted, the record is merged under the first id.

**Limit.** After a restore of a backup from before a renumbering, a returned deletion still only withdraws the first id. Another `title delete` deletes it.

**Test.** `FoundingIdCollisionTest.deletionInEitherFoundingCoversBothIds` fails without the fix. The reproduction passes.

**Cause removed.** Foundings no longer merge, and no title gets a second id. The deletion of an id that dc6fd203 assigned, against a backup with the first id, is a [reported conflict](../diverged-histories.md): `CatalogueMigrationTest.deletionOfARenumberedTitleIsReportedAgainstItsFirstId`.
