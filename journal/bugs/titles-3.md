# titles-3: an expiry erases a lost withdrawal

Status: fixed

Found by a model that tried to break the fix of [final-1](final-1.md), in 2 of 2 runs. A title whose withdrawal was lost was replaced, and expired before the withdrawal's holders returned. Its successor played.

**Cause.** A deletion outranks every version, so followers discarded the withdrawal unreturned.

**Fix.** A follower first returns a record that a change would overwrite, if the two disagree on the title's replacement. The catalogue passes its state to the successors.

**Rejected.** Incrementing the version at an expiry: a returned expiry could then not be ordered against a publication.

**Tests.** `ReturnedRecordsTest.withdrawalOfATitleThatExpiredAfterTheLossIsReturned` and `ControlBackupTest.successorInheritsTheReturnedWithdrawalOfAnExpiredTitle` fail without the fix. `RestoreModelTest` had wrongly assumed that followers return before an expiry. The reproduction passes.
