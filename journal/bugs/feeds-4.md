# feeds-4: a stalled directory request delayed a healthy update stream

Status: fixed

Found by a model that tried to break the fixes to maps. The fix of [alto-9](alto-9.md) read the directory on the stream's thread, so a patch waited 59 s.

**Fix.** Another thread reads it.

**Test.** `MapFollowTest.stalledDirectoryDoesNotDelayTheStream` failed before the fix.
