# restarted-snapshot: a slow follower's snapshot downloads never finish under overload

Status: fixed

**Seen** with 10M viewers on 30 trackers that were overloaded from their start (443f53b28). The slowest tracker logged `CopySession - Fail to copy data ... ECANCELED` 267 times in 3.5 minutes, for at least five groups.
Each group's download restarted every 1 to 7 s, after 0 to 22 MB. No answer was wrong, but those groups had a replica fewer.

**Cause.** After an election timeout without a heartbeat, a SOFAJRaft follower forgets its leader. The same leader's next message then makes it "step down" in the same term, which cancels any download.
On a link that drops packets, such a silence of 0.5 s came more often than a download took.

**Wrong guess:** that the leaders offered a new snapshot after a failed append. They only repeated the cancelled offer. The limit on catch-up traffic made downloads longer, but the test fails with a snapshot of 500 bytes.

**Fix.** `TermBoundSnapshotExecutor` passes the cancellation on only when the term has changed. A term has one leader, and its snapshot is committed, so finishing it is safe.
Suppressing the election timeout during a download would have needed JRaft's own timer too, and would have delayed the follower's vote for a new leader.

**Test.** `CatchUpTest.slowFollowerCompletesSnapshotDownloadAcrossElectionTimeouts` delays a follower's links by four election timeouts. Without the fix it logs the same errors and times out.
