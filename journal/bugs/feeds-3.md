# feeds-3: `map diff` compared with the wrong version

Status: fixed

Found by a model that tried to break the fixes to maps. The first fix of [alto-13](alto-13.md) caused it. A tracker that had missed the version before a numbered push took an older one, and printed "costs changed: 0".

**Fix.** The commit of a version that skips numbers records its predecessor. A tracker without that version answers 503.

**Test.** `MapReplicationTest.trackerThatMissedThePreviousVersionDoesNotCompareWithAnOlderOne` failed before the fix.
