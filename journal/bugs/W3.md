# W3: the `slots` checker was lenient

Status: fixed

Found by a model comparing the checks with their history.

| Change | Verdict |
|---|---|
| `Uplink` clamped every upload's end to its cutoff | Restored. It clamps only where the load generator itself has delayed that host's alarm, which never happens in `sim` |
| `LeaseCounter` expired leases early by the whole lag | Restored. Both the request and the grant are in real time. `LeaseCounterTest.leaseExpiresInRealTimeWhileTheGeneratorLags` now expects a violation 5 s later than the old checker could see one |
| Only the granted lease's cells are counted | Unchanged. A cell's count rises only with a grant of that cell, and each grant is checked. When the limit itself falls, an excess shows only at the next grant or renewal of such a cell |

No simulation test found a new violation.
