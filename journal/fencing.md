# Recovery without an operator

## Problem
Four faults were outages until someone intervened: a restart beside a dead tracker, a disk that was briefly full, a leader without the map
([placement.md](placement.md#a-leader-that-gives-no-lists)), and an empty disk whose seeds had all left.

## A restart beside a dead tracker
A restarted replica waits for every member, since [nothing on its disk shows that it is current](replication-recovery.md). So a dead member must stop being one while the others still have a quorum.

| Option | Verdict |
|---|---|
| Trust a disk after a clean stop, or an intact one | An old copy looks the same. Not built |
| A list of fenced nodes beside Raft's members | A second membership protocol, with its own proof of commit. Not built |
| Rebuild on a spare tracker at once | Copies every shard of the dead tracker during the failover, and back after a reboot; three trackers have no spare. It follows after `replacement_timeout_seconds`, now 120 instead of 600 |
| Each group's leader fences by itself | Works without the control group, but races with the controller's own changes. Not built |
| **The controller changes Raft's voters, and leaves the layout alone** | Chosen. The goal is a function of the layout and the reports: the replicas that run, plus those down for under 15 s. No stored format changes, and a late command is corrected by the next step |

The trap is a removal that has not committed. An isolated leader logs the removal of node 3. Nodes 2 and 3 elect a leader and commit. Node 2 restarts from an old disk, hears only node 1,
whose log says that node 3 is no member, and helps it overwrite those entries. I expected to need a new field in the survey for the proof of commit. None is needed: JRaft 1.4.1 makes every change
through a joint entry, and logs the new voters alone only after that entry has committed. The survey already counts both halves of a joint entry as members. `RecoveryRule` is therefore unchanged.

That rests on JRaft's behaviour, so `RecoveryTest.uncommittedRemovalByIsolatedLeaderExcusesNoMember` runs the counterexample on real replicas. `model/fencing.pml` holds with logs of 5 entries and one restart
(2.7M states), and with 4 entries and two restarts (4.9M, not run by `model/check`). It fails without any one of six rules.

Costs:
- With two voters, a restart of either stops the group until it is back.
- If a fenced tracker was only cut off, and a second one dies before it has been added again, the group stops. Without fencing it would have continued.
- A second restart within 15 s of a death, or a death while the control group has no quorum, still waits for the dead tracker.

## A full disk
A failed write quarantines the replica, which used to last until the process restarted. Retrying the write in place would need every error path of JRaft to be resumable. Instead the tracker stops the replica after
3 s and starts it again, through the same survey as after a crash. A fixed delay is enough: an attempt reads the replica's files once, and fails at its first write.

After a failed `fsync`, Linux may keep the pages as clean, so the restarted replica would read records that are not on the disk and sync them without effect. A failed append now truncates the segment.
No test produces that state.

## Lost seeds
The other trackers did call the empty one, but a connection names only the caller's id. Putting the address into the control leader's poll fails when the control group is waiting for that very tracker.
So each tracker announces its address to one member every 0.5 s, in turn, and each hears from some member about as often in a cluster of any size.

## The hang in a change of members
JRaft tests whether an added node has caught up only when a response arrives, and waits for as long as heartbeats succeed. On an idle group, the only response can precede the wait. The leader now appends an entry
that replicas skip, every 200 ms during a change. After a minute it steps down, because JRaft has no public way to cancel a change. `OperationsTest` has both cases.

## Figures
`unshare --mount --net tools/benchmark-recovery`: three tracker processes with 6 shards on tmpfs, and 20,000 modelled viewers. Two runs on a saturated machine. Both were void for the generator's lag;
neither had a violation, with 289 audits of holdings each.

| Case | Until | Seconds |
|---|---|---|
| A restart 30 s after another tracker's death | Every group has a leader, JVM start included | 12.8, 7.9 |
| The dead tracker returns | Ready, JVM start included | 16.9, 12.9 |
| One disk is full for 5 s | Ready, from the end | 2.5, 2.5 |
| All disks are full for 5 s | The same | 2.9, 3.7 |
| A leader cannot store the map | It leads nothing and is not ready, from the push | 5.1, 5.3 |
| An empty disk without a live seed | Ready, JVM start included | 16.2, 8.3 |

Two schedules of `--random-faults` on 4 trackers made 38 changes of voters, with no violation in 3,188 audits; both were void for a lag of under 300 ms. An earlier run of one of them, in which the generator lagged
17 s and a tracker got a stray SIGHUP, counted one `silence` violation of 20.7 s.

A later schedule found what the tests and the model had missed, since the model checks only safety: when one of two voters lost its disk, its empty configuration refused the other's pre-votes, and the group had no leader.
"Elect a leader when one of two voters has lost its disk" fixes that.
