# slow-segment-server: an HLS viewer stayed on a server below its bitrate

Status: fixed

Found by a model testing the viewer SDK. Playback of 1.6 Mbit/s stalled for 40% of the time on a server of 1 Mbit/s, beside an idle one.

**Cause.** Each segment met its own deadline. The rule for transfers that are on time but below the bitrate ignored those under a quarter of a piece, and judged "on time" by a whole piece.

**Fix.** A read on demand counts by its own length, if it lasted long enough to leave slow start.

**Cost.** A player that chooses more than its link carries now causes comparisons too, within their budget of 1/40 of the time.

**Tests.** `ReadFairnessTest.segmentsLeaveAServerThatIsSlowerThanTheRendition`. `viewer/segments_stay_on_slow_server` now has no stall.
