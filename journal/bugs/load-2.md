# load-2: a run with random faults passed although it never recovered

Status: fixed

Found by a model testing the lab. With two of three trackers stopped until 15 s after the end, the run exited with 0 and met the gate, with no acknowledgement in its last 45 s.

**Cause.** The check for recovery waited for the launcher's 90 s, past the end of the run.

**Fix.** Every group must be ready by the end, or 45 s after a later last fault. A cluster that was ready earlier is checked again in the last 45 s.

**Siblings,** from the same model's leads. A fault in the first 5 or 10 s left no normal level, and the missing stability figure counted as met: it now misses the gate. A `sim` run of the product without a list, and any run whose audits were never answered, are void.

**Test.** `TrackerTimelineTest`; `StabilityTest.earlyFaultDoesNotRemoveAStabilityLimit` and `runWithoutListsOrAnsweredAuditsIsVoid`. Each fails without its fix. The reproduction now reports that the groups were ready 16.9 s too late.
