# history-9: after a restore, a replaced title is never deleted

Status: fixed

Found by a model testing histories of restores, within minutes of its cause. Two fixes that were each correct alone met.

**Cause.** To count a retention from the successor's first server ([catalogue-5](catalogue-5.md)), `ReplacedTitles` computed it from the record's version, taken as the time of the replacement. The fix of [history-7](history-7.md) then gave such a record the version 1 after a restore, which made the retention 57 years.

**Fix.** A replacement stores its retention as `titles/retention/ID`. Without that key, as after an upgrade or a restore, only the record's own deletion time and a served successor count.

**Test.** `ServerOperationTest.titleThatIsReplacedAfterARestoreIsDeleted` fails without the fix. The reproduction on real processes now passes.
