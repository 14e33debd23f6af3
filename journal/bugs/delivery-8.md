# delivery-8: a returned older title replaced a newer one

Status: fixed

Found by a model testing delivery. One backup was restored twice, with a `publish --replace` after each. When the second block of ids lay below the first, the returned older title took the name.

**Cause.** The higher id was taken for the later title, but each epoch skips a random block.

**Fix.** After a loss, a registration is stored as a decision ([restore-5](restore-5.md)), and an unknown returned title yields to it. Followers prefer the current record to the highest id. The first version caused [history-4](history-4.md).

**Cost.** One more key for each name that is published after a restore or recovery. The displaced file stays until the name is replaced or deleted.

**Test.** `ControlBackupTest.returnedTitleWithAHigherIdDoesNotReplaceALaterOne` fails without the decision. The reproduction held in 2 of 2 runs.
