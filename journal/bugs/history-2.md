# history-2: after a repeated restore, the next restore loses later titles and undoes withdrawals

Status: fixed

Found by a model testing histories of restores. It was caused by the fix of [delivery-5](delivery-5.md). `restore` ran twice, and after a second disaster in that hour the followers returned nothing.

**Cause.** That fix took any lower epoch for the original of a drill. But a repeated restore or a forced recovery adds one to the hour, so the next restore's epoch can be lower. A slow clock, or disks from before a forced recovery, have the same effect.

**Fix.** Records are held only if the epoch is lower by more than 24.

**Cost.** A drill is not told from a production cluster that was restored in the day before it ([history-8](history-8.md)).

**Test.** `ReturnedRecordsTest.restoreWithASlightlyLowerEpochGetsEveryRecord` fails without the fix. The reproduction on real processes now passes.
