# Races in a follower's catch-up

## Problem
`RandomFaultTest` failed once in CI: a restarted replica stayed at index 244 for 30 s, while its leader was at 314. The test had passed many times, and over five hours of
random faults on real processes had shown nothing. Repeated in 64 JVMs on 32 vCPUs, its three seeds failed 9 of 2,232 times.

That was one of four races in JRaft 1.4.1, the latest release available. None loses an acknowledged entry. Each takes a healthy replica out of its group, or keeps it behind, so the
next failure stops the shard. In the first and fourth, heartbeats still succeed, so the leader sees no failure.

## Method
At the timeout, the test printed every field of the leader's replicators. For the other three races I compiled a private copy of nine JRaft classes with random delays:
up to 10 ms around 1% of lock operations and before 10% of log reads, and up to 120 ms in half of the syncs of snapshot metadata. A driver on `TestCluster` let a follower
fall behind a compacted log eight times a run, and transferred, ended or cut the leadership while it caught up. A run fails unless all replicas converge.

## Findings
| Race | Seen | Fix | Test |
|---|---|---|---|
| The leader offers a snapshot, and then gets the rejection of an earlier probe. It discards the offer but stays in `State.Snapshot`, where it ignores every new offer | 9 of 2,232 runs without delays; the five dumps that I read all had that state, with nothing in flight | `ReplicatorWatchdog` | `CatchUpTest` |
| The leader checks an index under its lock, and reads the entry outside it. If compaction deletes the segment in between, it reports corruption and is quarantined | Found by reading. With up to 10 ms before each read, 8 of 15 runs | `CompactedSegments` | `SegmentLogTest` |
| A new term interrupts a snapshot download, without waiting for its thread. That thread deletes the temporary directory of the next download, which quarantines the follower | 1 of 153 runs with delays | `UninterruptedSnapshotStorage` | `UninterruptedSnapshotStorageTest` |
| The leader has lost acknowledgements, so it offers a snapshot that the follower has already applied. The follower refuses it as stale, and the offer repeats until the leader's next snapshot. Entries that follow one which the follower has compacted loop likewise | 1 of 381 runs with delays; the second form by reading | `AppliedPrefix` | `CatchUpTest` |

With all four fixes and the delays, 865 runs of the driver and 468 of `RandomFaultTest` with new seeds passed. Without the delays, its three seeds passed 2,332 of 2,332 times, in 12 JVMs on 4 vCPUs.

## Options
| Race | Option | Verdict |
|---|---|---|
| All | Ship a patched JRaft | A fork to maintain. Not built |
| First | Report the rejection as a failed call while an offer is open | The offer can begin between that test and JRaft's lock. Not built |
| | Step down when a follower makes no progress | It needs a timeout that suits every snapshot, and costs an election. Not built |
| | After each heartbeat, probe if the replicator waits for nothing | Chosen. The test is exact under the replicator's lock, and a needless probe is harmless |
| Second | Throw from the read | JRaft also reads terms that way, outside its `finally`, and would keep the lock. Not built |
| | Delete segments one compaction later | Half as much log again on disk. Not built |
| | Delete at once, and close 5 s later | Chosen. A thread that stalls for longer at that point would still quarantine its replica, until [K17](bugs/K17.md) |
| Third | Ignore I/O errors after a cancellation | The two threads would still share the directory. Not built |
| | Do not interrupt, so that JRaft's own `join` waits | Chosen. The next download can wait for one sync |
| Fourth | Probe again from the end of the leader's log | The entries that the follower holds would not count towards a commit until the next proposal. Not built |
| | The follower acknowledges what it has applied | Chosen. Those entries are committed, so every later leader has the same |

The first and third fixes use [private members of JRaft](replication.md#private-members), which are checked at the start.

## Wrong guesses
- Two independent checks saw JRaft's errors about cancelled downloads, "some interrupted in `fsync`", and took them for noise. They were the third race, short of its last step.
- Random faults on real processes seemed the stronger test. But there the leader changes every few tens of seconds, and a new leader starts new replicators, which ends the first and fourth races.
- The driver found nothing in 138 runs without the delays. More load alone would not have found the last three.
- After the first fix I expected the rest of the catch-up path to be sound. Each of the next two batches of runs failed in a new way.
