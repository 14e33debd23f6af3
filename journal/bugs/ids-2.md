# ids-2: the restore after a reused id brings back older content

Status: fixed

Found by a model that tried to break the renumbering of [K7](K7.md). After a loss, two names were published with new content under their former ids, and one was withdrawn. After a restore into a new cluster, both played their older content.

**Cause.** If id and name collided, the catalogue's title stayed, even if it was the older one.

**Fix.** A title that was published in a lost period ([ids-1](ids-1.md)) is renumbered with its history. One from another time may be a second cluster's, and stays outside.

**Limit.** Followers of earlier releases keep no times, so their titles stay outside too.

**Test.** `ReusedIdsTest.publicationBetweenABackupAndItsRestoreTakesItsNameAndKeepsItsState` fails without the fix. The reproduction passes.
