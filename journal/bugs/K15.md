# K15: an overload outlasts the faults of some loaded schedules

Status: open

Found by `lab faults scenarios/fault-loaded.yaml`, in 3 of 10,002 schedules, while `RecoveryCheck` excused any pace above 85% load. Without that excuse, and with the fixes of [core-3](core-3.md) and [core-4](core-4.md):

| Seeds | Still paced in the last 30 s |
|---|---|
| 102985, 103986, 104203 | The first and the last: 61% and 26% of the needs |
| 100001 to 100300 | 7, with 21 to 45% paced and up to 2% unanswered; no violation |
| 100001 to 100200 | 5, and 5 with the estimator of ec8b68cd |

**Cause, from traces of 102985 and 104203.** The estimate is right: the tracker is at its true limit. The four failing schedules that were read each have a crowd of 1,000 viewers beside 500. In 102985 the busiest shard ends with
1,470 members, against 1,250 without faults, where refused joins hold it at 85% of the limit. So the faults let in more viewers than admission would have; how was not traced. Members are never refused, so the
pace lasts until enough have left. It is 4 to 6 s, against an interval of 4.5 s.

**Not tried.** Evicting members would trade a pace of a second for refusals. Admitting no replacements under a long pace did not help [earlier](../return-times.md#what-the-loaded-schedules-found).

**Test.** `FaultScheduleTest.overloadEndsWithTheFaultsOfSchedulesWithACrowd`, an expected failure.
