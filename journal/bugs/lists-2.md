# lists-2: a new leader renewed leases beyond a lower limit

Status: fixed

Found by a model testing the lists. A peer lowered 8 slots to 4. The leader retired four leases and renewed four, and its successor renewed the retired ones. After 48 s, 8 tickets were usable on 4 slots.

**Cause.** Only the leader's memory had which leases were retired, so each term chose its own survivors.

**Fix.** A retired lease's record has one more byte, which earlier releases ignore. Logging only the retirements under a lower limit would miss a lease that was replaced just before it.

**Cost.** A log record of 49 bytes for each replaced lease.

**Test.** `ShardAnswerTest.newLeaderRenewsNoLeaseThatALowerLimitHasRetired`. The reproduction ends with 4 usable tickets.
