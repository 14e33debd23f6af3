# title-count-heap: a large catalogue ended every tracker for good

Status: fixed

Found by a model testing the limits. At 363,500 titles, trackers of 2 GiB exited with `OutOfMemoryError`, with no refusal before, and did not return.

**Cause.** Nothing bounded the control table, which each tracker holds twice, beside its indexes.

**Fix.** The table has [a share of the heap](../heap-budget.md), a third at most from 768 MiB. Beyond it, a registration that adds a title gets 413, which names the remedy. Repeated registrations, withdrawals, deletions and imports still work. Saving the table no longer builds its whole JSON text in memory.

**Cost.** With 2 GiB, 153,000 titles without files fit; titles with origins take more. Deleted titles count, since their records stay.

**Tests.** `CatalogueLimitTest`. `control/full_catalogue_refuses_titles` registers titles until the refusal, kills all trackers, and finds every title afterwards.
