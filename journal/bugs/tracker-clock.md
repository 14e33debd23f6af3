# tracker-clock: a tracker whose clock is ahead refuses every viewer and reports ready

Status: fixed

Found by a model that tried the fix of [clock-ahead](clock-ahead.md) on a tracker. With one of three trackers 2 hours ahead, a new viewer got no list from that tracker's shard.
The tracker kept the shard, and `status` exited with 0. A real viewer still played. A command that asks only that tracker warns that its own host's clock is wrong.

**Cause**, from reading. Each tracker judges expiries by its own wall clock, and trackers do not compare their clocks. Servers and account services use the median, so they are unaffected.

**Fix.** `ClockProbe` reads every member's clock every 2 s. A tracker is not ready and leads no group if a majority of the members agree within 5 minutes, and each differs from it by more.
No member of that majority can meet the same condition. A member that does not answer, such as one of dc6fd203, is part of no majority.
Each tracker judges itself, since a comparison by the control leader would not reach its `/ready`.

**Limits.** One or two trackers, or three with one down, find nothing. If a majority has the same wrong time, the tracker with the right one is blamed.

**Tests.** `ClockProbeTest`, and the system test `field/tracker_clock_ahead_reports_ready`.

**Fixed since.** `status` warns whenever two running trackers differ by over 5 minutes, and blames neither (`ClockProbeTest.disagreementIsReportedWithoutAMajority`). Before, it said nothing without a majority.

**Second fix.** Offsets are relative, so the rest needed an outside source. Servers, account services and gateways now send their hosts' time when they list the trackers.
If the trackers that answer have no majority, these witnesses decide which of them leads nothing, as the account services' own clocks already did for credentials. `status` exits with 3 on any disagreement.

Witnesses do not overrule a majority: credentials carry the majority's time, right or wrong, so the other tracker would refuse them. Its health then says to correct the others. Witnesses alone blame nobody, so a server cannot take a tracker out of service.
A lone tracker's error refuses no viewer, since every follower adopts its time and logs the offset.

**Tests.** `field/wrong_clock_beside_dead_tracker`, and `ClockProbeTest`. The expected failure `rightClockIsNotBlamedByTwoThatShareAnError` gave the probe no witness, so that nothing could pass it; it now has one.
