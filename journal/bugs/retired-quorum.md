# retired-quorum: trackers that `node recover` has retired take the cluster back

Status: fixed

Found by a model [testing the fix of K12](../testing-replication-fixes.md). Trackers 2 and 3 were killed, and tracker 1 acknowledged a write after `node recover 2 3`. The two started again while they could not reach it, and elected a leader.
When the link returned, they discarded its replicas. `status` then showed three ready trackers, and the write was only in `diverged-ID`. If they had made tracker 1 non-voting meanwhile, both clusters went on serving, and the survivor's `status` did not say so.

The runbook forbids that start, but a service manager can cause it. Before the fix of [K12](K12.md), the two waited for tracker 1. Trackers that had only been paused and cut off took the cluster back then too.

**Cause.** Raft accepts a vote request or an append from any node. The survivor's announcements tell a removed tracker of its retirement, but only while that has no leader, so a race chose the history.

**Fix.** A replica refuses the requests of a node that the layout has retired and that is not one of its voters. On any request from such a node, the leader ends that node's replica, which also clears its watermark.
Left without a leader, the retired tracker follows the survivor, saves its own writes in `diverged-ID` and stops serving.

**A first attempt** reacted only to the requests of a group. A retired quorum that has dropped the survivor sends none, but its control leader still polls it.

**Cost.** One lookup in a set for each request between trackers. If an operator names trackers as lost that are only cut off, the recovered side now wins once they meet, unless the other side has [removed it too](mutual-retirement.md).

**Limits.** Until they meet, the retired trackers acknowledge writes, as in [leftover-writes](leftover-writes.md): to them the survivor is just dead. A survivor without a control leader [adopted their table](survivor-follows-retired.md) even after this fix.

**Tests.** `RestartTest.retiredNodesThatElectALeaderCannotReplaceTheSurvivorsLog`, and `restore/retired_trackers_restart` with its variants. Without the fix, the script lost the write in 2 of 3 runs with a restart.
