# lists-4: an outage of all servers makes healthy trackers count as unreachable

Status: fixed

**Found** by a model testing source lists under faults. The only server stopped for 20 s while one tracker had 120 viewers and the others none. All six shards moved to that one, and were still there 60 s after the server's return.

**Cause.** A tracker with few members takes silent servers as proof that clients do not reach it. That holds only for servers that others hear, which was documented but never checked.

**Fix.** Such a tracker asks the others, and counts a silent sample only if one of them hears a server.

**Test.** `IsolationTest.smallTrackerIsJudgedByItsServers` fails without the condition. The reproduction failed before and passes after (one run each).
