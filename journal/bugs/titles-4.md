# titles-4: an undo revives a deleted name's lost title

Status: fixed

Found by a model that tried to break the fix of [final-1](final-1.md), in 2 of 2 runs. A name was deleted after a restore, and its lost replacement returned as withdrawn. After the name's reuse, `--undo` made that one available too.

**Cause.** An undo changed every replaced title of the name.

**Fix.** It skips those that are older than the name's latest deletion.

**Cost.** Such a title never plays, but its file stays until a later title of the name has been served, or `title delete` is repeated. The first deletion did not name its content.

**Test.** `ControlBackupTest.undoDoesNotReviveALostTitleOfADeletedName`. The reproduction passes.
