# control-6: a tracker that cannot connect to the control leader serves a frozen copy

Status: fixed

**Found** by a model testing the control group. Behind a one-way firewall, a follower still located a title 65 s after its withdrawal, was ready, and led 2 of 6 shards.

**Cause.** It fetched only from the leader that its replica knew, and the copy's age was no part of its health.

**Fix.** After a failed fetch, `ControlStore` asks the other members, whose copies have the leader's writes. A tracker that the control leader has polled for 10 s, without confirming its copy, is not ready
and loses its leaderships (`StaleCopyDetector`), since its shards would flag every reply as [stale](catalogue-12.md).

**A cut in both directions.** A model testing membership cut the control leader from a tracker outside the control group. The controller saw that tracker's shards as leaderless, so `node remove` of another never ended.
After 10 s without a member, the leader now hands over to a replica that reaches strictly more members (`LeaderReachabilityTest`). That alone left the reproduction failing: the former leader became the move's target, and was abandoned only after 90 s. A target without any contact now gets 20 s.
[members-3](members-3.md) covers cuts that leave no such replica.

**Rejected.** Judging by the copy's age alone would make every tracker unready while the control group is down, when all must keep serving, and move all leaders at its return.

**Tests.** `StaleCopyDetectorTest.trackerWithStaleCopyLeadsNothing` fails if the planner ignores the report. In the reproduction, 0 of 3 trackers locate the title (1 run).
