# tracker-clock: a tracker whose clock is ahead refuses every viewer and reports ready

Status: open

Found by a model that tried the fix of [clock-ahead](clock-ahead.md) on a tracker. With one of three trackers 2 hours ahead, a new viewer got no list from that tracker's shard.
The tracker kept the shard, and `status` exited with 0. A real viewer still played. A command that asks only that tracker warns that its own host's clock is wrong.

**Cause**, from reading. Each tracker judges expiries by its own wall clock, and trackers do not compare their clocks. Servers and account services use the median, so they are unaffected.
A wall time in each node's report would let the control leader name the tracker and move its shards. That was not built.

**Test.** The system test `field/tracker_clock_ahead_reports_ready` is an expected failure.
