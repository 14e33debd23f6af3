# moves-1: a link slower than the ping timeout blocks `node drain`

Status: fixed

**Found** by a model testing the fix of [quorum-2](quorum-2.md), with a round trip of 2.5 s between the drained tracker and one follower.

**Cause.** Only pings that were answered within their timeout counted as slow. I had left out the others on purpose: a tracker that has just returned would count as slow, and `status` would say "balanced" before it got its shards.

**Fix.** A failed ping counts as slow while the other tracker's own pings arrive. A tracker of an earlier release sends none.

**Test.** `LinkProbeTest.runningNodeWhosePingsTimeOutIsSlow`. The reproduction drains in 2 s (1 run).
