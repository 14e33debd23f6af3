# playback-2: one seek disabled server comparisons

Status: fixed

Found by a model testing the fixes of playback. After a seek, each piece took 17 s beside an idle fast server, for 4 of 4 viewers.

**Cause.** The request of a comparison outlived its job, and no other may start while one is recorded.

**Fix and test.** Those of [playback-1](playback-1.md). The finder's reproduction passes.
