# history-5: writes-5 remained with `publish --each`

Status: fixed

Found by a model that tried to break the fixes to restores. The fix of [writes-5](writes-5.md) had left out complete titles on purpose: one that is deleted during the run would be registered again without a file.

**Fix.** They are registered too, and one that gets a new id is then copied.

**Cost.** A run over a complete library writes one transaction for each batch of up to 500 titles.

**Test.** `PublisherTest.completeLibraryIsRegisteredAgainAndCopiedForANewId`, written with the fix. The reproduction failed before, and held in one run.
