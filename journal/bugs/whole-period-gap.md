# whole-period-gap: a long report called its whole period a gap

Status: fixed

A model following the launch guide asked for 24 hours after 16 minutes of scrapes, and was told that no tracker had been scraped until the period's end.

**Cause.** A period had at most 60 steps, and a step was described by its worst instant.

**Fix.** Gaps come from the [times of the stored samples](../report-gaps.md), to the second. A report runs three further queries, two for each irregular stretch of up to two hours, and one for each day with missed scrapes.

**Tests.** `SavingsQueryTest` expects the same four gaps for periods of 2 hours to 399 days. `operations/long_report_names_whole_period_as_gap` uses real processes.
