# titles-7: a restore forgets a replaced title's retention

Status: fixed

Found by a model that tried to break the fix of [final-1](final-1.md), in 2 of 2 runs. After an interrupted replacement and a restore, the replaced title was deleted 7 to 15 s after its successor arrived, instead of 60 s.

**Cause and fix.** As for [titles-2](titles-2.md): the restore now adopts `titles/retention/`.

**Test.** `ControlBackupTest.restoreKeepsTheRetentionOfAReplacedTitle`. The reproduction passes.
