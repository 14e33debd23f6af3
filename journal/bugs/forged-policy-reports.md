# forged-policy-reports: a server's credential exhausts the trackers' heap

Status: fixed

Found by a model [testing the fixes](../testing-history-fixes.md) of [lost-policy](lost-policy.md), which caused it. A server reported policy writes with wrong signatures and long subjects. A tracker with 192 MiB exited with `OutOfMemoryError` after 112 requests.

**Cause.** A report with the policy's own value was stored as resolved, and only pending ones counted toward the limit. So such entries were unlimited, permanent, and missing from `policy diff`.
The limit of 20,000 pending subjects also allowed over 60 MB, which every `status` parsed, and concurrent requests all passed it before any had committed.

**Fix.** Every new report is pending. Unverified ones are stored only while the pending subjects have fewer than 8 million characters, which is checked again in the transaction. Followers keep the rest.

**Cost.** Resolved reports stay, to answer followers that return later. Each `policy discard` can so let a compromised server add another 8 million characters.

**Tests.** `LostWritesTest.forgedWritesTakeALimitedPartOfTheTable`, and `restore/forged_policy_reports_exhaust_heap` in both variants.
