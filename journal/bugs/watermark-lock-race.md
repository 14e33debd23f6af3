# watermark-lock-race: a tracker runs without watermarks if another starts at the same time

Status: fixed

Found by a model [reading the fix of K12](../testing-replication-fixes.md), and shown with two processes that open the directory repeatedly, not with trackers.

**Cause.** Before it deletes orphaned watermarks, a starting tracker tests each directory's lock by taking it. A tracker that started at that moment took its own directory for another process's, and waited for all voters as after a reboot. Tests that share a machine could fail so.

**Fix.** The owner locks two bytes of the file. Others test only the second, for which the owner waits.

**Test.** `WatermarkDirectoryTest.startOfAnotherProcessNeverDisablesWatermarks`.
