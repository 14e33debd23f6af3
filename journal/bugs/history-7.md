# history-7: `publish --replace` after a restore erased a withdrawal that was returned later

Status: fixed

Found by a model that tried to break the fixes to restores. Nobody had undone the withdrawal, but both titles played.

**Cause.** Marking the backup's record as replaced gave it the current time as its version, so followers overwrote their withdrawal with it.

**Fix.** The first replacement after a loss only adds 1 to that version. The withdrawal is then returned, and the replacement inherits it, unless an operator has decided about the name since.

That left [final-1](final-1.md), whose fix replaced this one.

**Test.** `ControlBackupTest.replacementAfterARestoreInheritsAReturnedWithdrawal` failed before. The reproduction held in one run.
