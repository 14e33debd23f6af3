# hung-cache-write: a hung disk halved the playback rate

Status: open

Found by a model testing the viewer SDK. With a frozen file system, the player got 16 to 20 s of the title in 40 s.

**Cause.** A reader gets a piece's last block after the piece's write, which had no timeout. The writes of a manifest, a map version and a renewed credential had none either.

**Fix.** Each of them is awaited for 3 s. Until an overdue write ends, no further piece is queued: pieces are verified on another thread, and play from memory as on a full disk. An unstored map version means servers only, as after any failed write.

**Cost.** One pause of 3 s, and another at the first new map version. Pieces that arrive during an overdue write are not cached; see [slow-cache-write](slow-cache-write.md). Reads of the cache, a viewer's start and `close` still wait for the disk.

**Tests.** `CacheWriterTest.hungDiskDelaysOnePieceAndQueuesNoOther`, `StateWriterTest` and `viewer/hung_disk_stops_playback`.
