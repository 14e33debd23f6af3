# hung-cache-write: a hung disk halved the playback rate

Status: fixed

Found by a model testing the viewer SDK. With a frozen file system, the player got 16 to 20 s of the title in 40 s.

**Cause.** A reader gets a piece's last block after the piece's write, which had no timeout. The writes of a manifest, a map version and a renewed credential had none either.

**Fix.** Each of them is awaited for 3 s. Until an overdue write ends, no further piece is queued: pieces are verified on another thread, and play from memory as on a full disk. An unstored map version means servers only, as after any failed write.

Reads of the cache, a start and `close` waited for the disk too. They now run on other threads, since no interrupt ends such a call:

| Call | After its timeout |
|---|---|
| A cached piece or manifest, 3 s | It is fetched again. Until that read ends, so is every other, without a wait |
| A step of the start, 20 s without a verified or deleted file | `start` throws, and names the directory |
| `close`, 20 s | It returns. The directory stays locked until the writes have ended |

**Cost.** One pause of 3 s, and another at the first new map version. Pieces that arrive during an overdue write are not cached; see [slow-cache-write](slow-cache-write.md). Cached pieces that are requested during an overdue read are evicted. Each read of a cached piece starts a thread.

**Tests.** `CacheWriterTest.hungDiskDelaysOnePieceAndQueuesNoOther`, `StateWriterTest`, `HungDiskTest` and `viewer/hung_disk_stops_playback`.
