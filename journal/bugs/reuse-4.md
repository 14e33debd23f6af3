# reuse-4: a second loss without a restore drops the title that kept a reused id

Status: open

Found by a model that tried to break the renumbering of [K7](K7.md). The title was missing 40 s after another start on empty trackers, although its follower ran.

**Cause.** A follower withholds an id that has named two titles until a restore, since returning the wrong one makes that fail ([restore-2](restore-2.md)). It keeps the record and the file.

**Considered, not built.** Returning the id once the other title has been renumbered would again block the restore that the first collision calls for. The restore would also have to accept a title that has a new id.

**What to do.** Restore a backup, or publish the title again.

**Test.** `ReturnedRecordsTest.titleThatKeptAReusedIdReturnsAfterASecondLoss` is an expected failure.
