# probe-1: the withdrawal probe did not ask the only live server

Status: fixed

Found by a model that tried to break the fix of [open-4](open-4.md). After a rolling restart, the only server that knew of a withdrawal was an omitted one, and a cut-off account service still granted after 62 s.

**Cause.** The probe asked only the servers of the trackers' last answer.

**Fix.** If those all fail, the same probe asks the omitted ones. Asking them only in the next probe would have been too late for a lone viewer. A first version stopped preferring named servers once they had all failed, so retired ones hid them again; `namedServerIsRetriedBesideRetiredOnesAfterAFailure` covers that.

**Limit.** If the named servers drop packets, the request that starts the first probe does not wait for its result.

**Test.** `WithdrawalProbeTest.oneProbeFindsTheServerThatKnowsAmongMany` fails without the fix.
