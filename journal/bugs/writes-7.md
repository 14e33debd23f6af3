# writes-7: a split applied to a name's replaced id

Status: fixed

Found by a model that tried to break the write guards. A follower that had been cut off for 1.5 s answered 200, and split the old id.

**Cause.** Without the headers, the name was resolved in an unconfirmed copy.

**Fix.** The route confirms the copy first.

**Test.** `StaleTrackerWriteTest.plainSplitDoesNotApplyToAReplacedId` splits the old id without the fix. The reproduction on real processes failed before, and held in one run.
