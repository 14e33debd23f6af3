# periodic-task: an exception stops `WakeRelay` or `LeaderClockReader` for good

Status: fixed

Found by a model reading the code. It was not seen on a running tracker.

**Cause.** A scheduled executor cancels a task at its first exception.

**Fix.** `DataPlane.repeatTask` logs the exception, and the task runs again.

**Test.** `DataPlaneTest.periodicTaskRunsAgainAfterAnException`.
