# writes-9: during an upgrade, one deletion deleted two titles

Status: fixed

Found by a model that tried to break the write guards. A deletion committed on an old tracker, its response was lost, and its repetition on an upgraded one deleted the name's next title.

**Cause, fix and test.** As [writes-3](writes-3.md). The reproduction held in one run.
