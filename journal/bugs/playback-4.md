# playback-4: a slow downlink fetched its first piece twice

Status: fixed

Found by a model testing the fixes of playback. At 2 to 5 Mbit/s, a start took 10 to 11 s in place of 6 s, without any fault.

**Cause.** A comparison's request ran to its end after the compared transfer had ended.

**Fix and test.** Those of [playback-1](playback-1.md). The finder's reproduction passes.
