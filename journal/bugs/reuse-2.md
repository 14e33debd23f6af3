# reuse-2: a replaced title with a reused id stays outside the catalogue

Status: fixed

Found by a model that tried to break the renumbering of [K7](K7.md). Its successor had kept its id. Deleting the name left the replaced title's file on disk.

**Cause.** The returned successor counts as a reuse of the name. The record may be a second cluster's, which must not withdraw or displace production's title.

**Failed attempt.** Such a title was adopted without its history, and never served by name. That passed the test, but caused [twin-4](twin-4.md), so it was removed. A marker cannot close that: followers of earlier releases return the record without it.

**What to do.** Delete the file by hand.

**Test.** `ReusedIdsTest.replacedTitleReturnsAfterASuccessorThatKeptItsId` is an expected failure.

**Cause removed.** No title is renumbered or left out silently. The name is a [reported conflict](../diverged-histories.md) that lists both titles, and servers rename their files to `.discarded`. `DivergenceTest.replacedTitleWhoseIdIsReusedIsReportedWithItsSuccessor` replaces the test above.
