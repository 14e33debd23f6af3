# restarted-snapshot: a slow follower's snapshot downloads never finish under overload

Status: open

**Seen once,** with 10M viewers on 30 trackers that were overloaded from their start (443f53b28). The slowest tracker logged `CopySession - Fail to copy data ... ECANCELED` 267 times in 3.5 minutes, for at least five groups.
Each group's download restarted every 1 to 7 s with a new reader id, after 0 to 22 MB. Four runs with 2M viewers had five such lines together. No answer was wrong, but those groups had a replica fewer.

**Cause.** Unknown. SOFAJRaft cancels a download when its leader offers a later snapshot, or the term changes. There were only six elections, so the leaders probably offered again.
A late failure of an earlier append may reset the replicator. The limit of 25 MB/s on catch-up traffic, new in that run, makes a download longer.

**Test.** None: it has not been reproduced.
