# unstarted-voter: a move beside a replica that cannot start never ends, and prevents its repair

Status: fixed

Found by a model [testing the tracker's core](../testing-core-0.5.md). A follower restarted, and got an I/O error from one replica's files. Another member of that group was drained within 15 s.
The move did not happen, and the failed replica was neither made non-voting nor rebuilt, beside two spare trackers. A restart of either other member would then stop the shard.

**Cause.** `ReplicaPlanner.isChangeDue` waits until every available tracker of the group runs its replica. While a group is changing, `VoterPlanner.planVoters` fences nobody, and `UnusableReplicaDetector.recordFailures` does not count a missing replica.
`abandonStalledChange` returns to the leader's voters, which include the failed one, so that change is never due either. The group also keeps one of the two moves that [stalled-move-limit](stalled-move-limit.md) describes.

**Fix.** A change waits only for the replicas that join. A voter whose replica does not start is treated like one on a dead tracker: the move ends if the new members have a quorum, and the usual fencing and rebuilding follow.
`ReplicaPlannerTest.changeDoesNotWaitForAVoterWhoseReplicaCannotStart` shows it in CI.

**Test.** `control/unstarted_replica_stalls_move`.
