# stale-pacing: the gateway paced cached segments by an old estimate

Status: fixed

Found by a model testing playback, by reading; not reproduced on the real programs.

**Cause.** Only a transfer changes the estimate of the downlink. After a slow period, a cached title was sent at that rate for as long as it played.

**Fix.** The estimate limits the gateway only until 60 s after the last transfer. A player that resumes after a longer pause may briefly choose too high a rendition.

**Test.** `SlowPathTest.oldEstimateOfTheDownlinkDoesNotPaceCachedPieces` failed without the fix.
