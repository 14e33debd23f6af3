# unnamed-scrape-gap: a report within an outage of Prometheus had 0 bytes and no gap

Status: fixed

A model testing the reports stopped Prometheus for 90 s while a viewer played.

**Cause.** Gaps came from an instant selector, which looks back 5 minutes unless the series has a staleness marker. A stopped Prometheus writes none.

**Fix.** Gaps come from the [times of the stored samples](../report-gaps.md).

**Tests.** `SavingsQueryTest`, `access/prometheus_outage_is_no_gap`.
