# feeds-1: an outage of all admin listeners made every tracker unready

Status: fixed

Found by a model that tried to break the fixes to maps. The fix of [alto-15](alto-15.md) caused it. Each new control leader failed to send a followed update and blamed itself: 59 changes of leader in 100 s.

**Fix.** Only one tracker reports that problem for each map version; the control table records it.

**Test.** `MapReplicationTest.onlyOneTrackerReportsThatItCannotSendAVersion` failed before the fix.
