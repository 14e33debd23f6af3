# silent-upstream-stream: an update stream that delivered nothing was never replaced by polling

Status: fixed

A model testing maps suspected it from the code. Behind a proxy that buffers or cuts event streams, the stream opens with 200 and no map ever arrives.

**Cause.** Only a refused stream led to polling.

**Fix.** Any stream that ends or times out before its first maps does, at most once for each poll interval.

**Test.** `MapFollowTest.serverWhoseStreamDeliversNothingIsPolled`.

The test fails when the fix's deciding line is removed.
