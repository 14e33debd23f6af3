# titles-1: a displaced title counts as a successor

Status: fixed

Found by a model that tried to break the fix of [final-1](final-1.md), in 2 of 2 runs. A lost replacement B had yielded to A, which was published again. When C then replaced A, the name gave B, and A's file was deleted although no server had C.

**Cause.** Trackers and account services ordered a name's replaced titles by id, and B's is higher than A's.

**Fix.** The catalogue marks a title that yields to a lower id, and orders it first. Account services note the same in their cache.

**Limit,** by reading. An account service that does not see the catalogue between B's return and C's registration can give out B until a server has C.

**Tests.** `ControlBackupTest.lostTitlePrecedesTheOneThatItYieldedTo` and `LocationOutageTest.replacedTitleWithAHigherIdDoesNotTakeTheNameAfterTheNextReplacement`. The reproduction passes.
