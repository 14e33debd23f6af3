# report-exhausts-heap: a long savings report ended its tracker

Status: fixed

A model testing the reports' fixes gave Prometheus 30 days of six trackers, with 1% of the scrapes missed. `report savings --period 30d` ended a tracker with a heap of 512 MB in an `OutOfMemoryError`. No release had this bug.

**Cause.** Two missed scrapes of any tracker made a [step irregular](../report-gaps.md), so nearly all steps were. The tracker fetched their samples without a bound, and kept several objects for each.

**Fix.** Prometheus first tells which of those steps have a long pause. Samples are fetched two hours at a time, and consecutive ones are kept as one run. That report now takes 5 s.

**Tests.** `SavingsQueryTest.missedScrapesDoNotAddToTheRetainedHistory`, `operations/missed_scrapes_exhaust_tracker_heap`.
