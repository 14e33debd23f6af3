# history-4: after a rollback, replaced names lost their current title

Status: fixed

Found by a model that tried to break the fixes to restores. Caused by the fix of [delivery-8](delivery-8.md): 300 of 400 names had only replaced titles.

**Cause.** A lost successor yielded to its predecessor's registration, and then the predecessor came back as replaced. Merging known ids first hid that only within one batch of 500.

**Fix.** The catalogue remembers which id has yielded, and gives it the name when a returned record ends its rival. The order no longer matters.

**Test.** `ControlBackupTest.successorThatARollbackLostRegainsItsName`, written with the fix. The reproduction failed before, and held in 2 of 2 runs.
