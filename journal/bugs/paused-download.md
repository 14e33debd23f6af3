# paused-download: the simulator never finished a download that completed during a pause

Status: fixed

Found by the fault schedules once the checker of [W8](W8.md) no longer took any running transfer for a delivery. It showed as false `live_source` violations in 1 of 3,000 schedules.

**Cause.** If the source departed before the viewer resumed, the complete download lost its alarm.

**Fix.** A complete download keeps it.

**Test.** Seed 701669 of `FaultScheduleTest.promisesHoldUnderRandomFaults` failed before the fix.
