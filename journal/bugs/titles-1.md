# titles-1: a displaced title counts as a successor

Status: fixed

Found by a model that tried to break the fix of [final-1](final-1.md), in 2 of 2 runs. A lost replacement B had yielded to A, which was published again. When C then replaced A, the name gave B, and A's file was deleted although no server had C.

**Cause.** Trackers and account services ordered a name's replaced titles by id, and B's is higher than A's.

**Fix.** The catalogue marks a title that yields to a lower id, and orders it first. Account services note the same in their cache.

**Sibling.** An account service that did not see the catalogue between B's return and C's registration gave out B until a server had C. It now follows a tracker that names A, if A's publication is the later one ([two-losses](two-losses.md)). `LocationOutageTest.lostTitleDoesNotTakeTheNameIfItsYieldingWasMissed` fails without that.

**Tests.** `ControlBackupTest.lostTitlePrecedesTheOneThatItYieldedTo` and `LocationOutageTest.replacedTitleWithAHigherIdDoesNotTakeTheNameAfterTheNextReplacement`. The reproduction passes.
