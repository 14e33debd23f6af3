# founding-3: a second founding that calls its seeds stops all writes

Status: fixed

**Found** by a model testing the merge of [control-1](control-1.md). With all five trackers in `seeds`, the emptied founders kept calling the other two. Neither cluster committed anything in 150 s.

**Cause.** A cluster that another founding called refused every commit, including those of the merge.

**Fix.** A call from one of the cluster's own members does not stop writes by itself. The merge decides, as in [founding-2](founding-2.md).

**Test.** `FoundingMergerTest.memberThatCallsFromSecondFoundingIsMerged`.
