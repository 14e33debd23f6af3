# reuse-4: a second loss without a restore drops the title that kept a reused id

Status: fixed

Found by a model that tried to break the renumbering of [K7](K7.md). The title was missing 40 s after another start on empty trackers, although its follower ran.

**Cause.** A follower withheld an id that has named two titles until a restore, since returning the wrong one makes that fail ([restore-2](restore-2.md)).

**Fix.** It waits at most 5 minutes for a restore to start (`RestoreTimer`), and then returns the later title.

**Rejected.** Returning it at once needs a restore that accepts other content under an id, for which the API promises 409. Returning it under a new id would stop its viewers also if the restored backup has it.

**Cost.** The title is still missing for those 5 minutes. After them, a backup from before the collision is refused with 409, and needs new empty trackers.

**Test.** `ReturnedRecordsTest.titleThatKeptAReusedIdReturnsAfterASecondLoss` fails without the timeout. As an expected failure, it had asserted a return at once; it now asserts none before 300 s, and one at 300 s.

**Cause removed.** Followers return nothing, so they withhold nothing, and `RestoreTimer` is deleted. Both titles of the id play and are [reported](../follower-copies.md) at once after each loss: `DivergedRecordsTest.bothTitlesOfAReusedIdPlayAndAreReportedAfterEachLoss` replaces the test above.
