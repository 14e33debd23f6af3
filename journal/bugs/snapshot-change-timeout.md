# snapshot-change-timeout: a snapshot that takes over a minute never arrives

Status: open

Found by a model testing storage. A tracker with an empty disk on a slow link downloaded a shard's snapshot again and again, and the shard had an election each minute.

**Cause.** A leader steps down a minute after it began to add a member, whatever the progress. The new term cancels the download. A move to another tracker is also abandoned after 90 s (`UnusableReplicaDetector`).

**A failed attempt**, not kept. The change went on while an added node had requested a chunk of a snapshot within the last minute. In one run on busy cores, the term rose by 1 and the replica recovered after 175 s, but it was no voter after 242 s, and had received 60 MB for a snapshot of 20 MB.

- The first download failed after 65 s with "Fail to find reader", just as the control leader repeated its timed-out command. Probably JRaft ended the catch-up after one late heartbeat; that is not confirmed.
- The change later timed out although the link stayed busy, probably with log entries, which the attempt did not count as progress.

**Test.** `control/slow_snapshot_never_completes`, an expected failure.
