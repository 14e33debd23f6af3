# control-5: removing all three trackers of a group deadlocks

Status: fixed

**Found** by a model testing the control group, in plain use: start three new trackers, and remove the three old ones without waiting. All were still `removing` after 90 s, and no other move could start.

**Cause.** The planner picked the leader as the leaving replica. The change waited for a handover, but the other two were not active, and the new one votes only after the change. Two such changes used up the limit.

**Fix.** Followers move before the leader. A leader that no member can succeed removes itself. The second rule also covers a leader whose followers all lack the map.

**Cost.** One election in that last case.

**Tests.** `ReplicaPlannerTest.leaderRemovesItselfOnlyIfNoMemberCanTakeOver` fails without the second rule. The reproduction passes (2 runs).
