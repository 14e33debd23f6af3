# relabeled-savings: a new label or a second job in Prometheus counted bytes again

Status: fixed

A model testing the reports added a label to the trackers' targets. A period without viewers then had every byte since the trackers' start. With two jobs, every figure doubled.

**Cause.** The query added up all series, and identified a tracker by `instance`. Prometheus owns those labels, and starts a new series whenever they change.

**Fix.** Trackers label their own series with `tracker_id`. The query takes the maximum of all series that agree in the tracker's own labels, before it computes increases. Samples of 92c502a9 have no such label, so `instance` stands in for it.

**Tests.** `SavingsQueryTest` runs a real Prometheus on a prepared history. `access/relabeling_repeats_savings` and `access/second_scrape_job_doubles_savings` use real processes.
