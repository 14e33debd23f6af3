# periodic-task-exception: one exception stopped `WakeRelay` or `LeaderClockReader` for good

Status: fixed

A lead from reading; it was not seen on real processes.

**Cause.** A scheduled executor cancels a periodic task that throws.

**Fix.** `DataPlane.repeatTask` logs the exception, and the task runs again.

**Test.** `DataPlaneTest.periodicTaskRunsAgainAfterAnException`.
