# W9: tests of real processes fail now and then under contention

Status: fixed

From the journal's own runs; [intermittent-tests.md](../intermittent-tests.md) has the counts.

**`MultiHostBytesTest`.** Its hosts had to be ready 40 s after their launch. In bytes mode, hosts now postpone the start until all are ready (`StartBarrier`). The test asks for a start time that has passed, so it always needs that.
Hosts thus have 120 s to get ready, where they had 40; no assertion changed.

**`ClusterCrashTest` and `RouterPairTest`.** Both have fixed deadlines, and other processes took their CPU time. I reproduced that with busy loops on their four cores, one run each:

| Busy loops | `ClusterCrashTest`: first list after the restart, of 29 s | `RouterPairTest` |
|---|---|---|
| 0 | 5 s, passes | |
| 8 | 15 s, passes | Passes |
| 16 | 18 s, passes | |
| 32 | None: four checks lack their evidence, and no promise is violated | Two pairs fail. Their first transfer from the peer gave no piece, and servers then supplied all 100 |
| 32, with the fix | Passes | Passes |

**Fix.** Their threads and processes run with a nice value of -10 (`CpuPriority`). No limit, timeline, workload or seed changed.
A last phase that begins with the trackers' return was rejected, because it would hide a slow recovery.

**Limits.** The priority needs `CAP_SYS_NICE`; without it, the tests still need spare CPU time.
The one [earlier failure](../reachability.md) of the router pairs, between routers that accept input and with a shorter delay of the punch, did not recur. Traversal between those still depends on that delay, and otherwise falls back to servers.
