# tracker-clock: a tracker whose clock is ahead refuses every viewer and reports ready

Status: open

Found by a model that tried the fix of [clock-ahead](clock-ahead.md) on a tracker. With one of three trackers 2 hours ahead, a new viewer got no list from that tracker's shard.
The tracker kept the shard, and `status` exited with 0. A real viewer still played. A command that asks only that tracker warns that its own host's clock is wrong.

**Cause**, from reading. Each tracker judges expiries by its own wall clock, and trackers do not compare their clocks. Servers and account services use the median, so they are unaffected.

**Fix.** `ClockProbe` reads every member's clock every 2 s. A tracker is not ready and leads no group if a majority of the members agree within 5 minutes, and each differs from it by more.
No member of that majority can meet the same condition. A member that does not answer, such as one of dc6fd203, is part of no majority.
Each tracker judges itself, since a comparison by the control leader would not reach its `/ready`.

**Limits.** One or two trackers, or three with one down, find nothing. If a majority has the same wrong time, the tracker with the right one is blamed.

**Tests.** `ClockProbeTest`, and the system test `field/tracker_clock_ahead_reports_ready`.

**Fixed since.** `status` warns whenever two running trackers differ by over 5 minutes, and blames neither (`ClockProbeTest.disagreementIsReportedWithoutAMajority`). Before, it said nothing without a majority.

**Open.** Offsets are relative: one clock that is behind two right ones gives the same readings as one right clock beside two that are ahead. Only an outside source could tell, and the account services take their time from the trackers.
For the same reason nothing shows the error of a single tracker, or says which of two should stop leading. The expected failure is `ClockProbeTest.rightClockIsNotBlamedByTwoThatShareAnError`.
