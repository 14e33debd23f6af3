# copy-lock-livelock: servers that share a directory restart each other's copy

Status: fixed

Found by a model [testing the clients and connectors](../testing-clients-0.5.md). A copy that one server completes in 132 s is not complete after 300 s with two. The origin gets 13,300 requests instead of 5,400, and neither server has logged a failure by then.

**Trigger.** Two servers with `copied_titles` share a content directory, and one piece takes over 2 minutes. In the test it has 5,400 subtitle files on an origin that takes 150 ms for each request. By the code, a slow link with large pieces does the same.

**Cause,** from reading the code. `TitleCopier.completeFile` renews the `CopyLock` only between pieces. After `MAX_IDLE_TIME` the other server takes the working holder for hung, deletes the partial file, and starts from the first piece. It then loses the lock in the same way.

**Fix.** The holder also renews the lock every 5 s while it downloads a piece, which has timeouts of its own. A paused holder, or one whose disk hangs, still loses the lock. `TitleCopierTest.lockIsRenewedDuringALongDownload` shows it in CI.

**Test.** The system test `origins/shared_directory_never_copies` failed in 2 of 2 runs, and passed in 1 of 1 with `--control`.
