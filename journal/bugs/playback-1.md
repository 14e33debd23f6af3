# playback-1: after a change of title, a read returned the previous title's bytes

Status: fixed

Found by a model testing the fixes of playback, in 11 of 36 changes of title at 3 Mbit/s. The fix of [swarm-6](swarm-6.md) caused it; no release had it.

**Cause.** A comparison's request ended only if a transfer failed or the comparison was judged, not when the compared transfer finished or was cancelled. The request was verified against its own title's manifest, and then matched to a job by the piece number alone.

**Fix.** The comparison ends in the one place where every transfer leaves its job. A transfer now also matches only a job of its own title. The same leak caused [playback-2](playback-2.md) and [playback-4](playback-4.md).

**Why the tests missed it.** The client's random faults had one server, so they never compared. They now also run with two, and assert that a stop leaves no transfer open. That alone still passed without the fix, so it is not this bug's test.

**Test.** Two cases of `SlowPathTest.changeOfTitleEndsAComparison` failed without the fix. The finder's reproduction passes.
