# refused-report-repeated: a report in a refused exchange counted twice

Status: fixed

A model testing the reports' fixes sent one title's last report with the pass of a withdrawn title, ignored the refusal, and repeated the report without that pass. It counted twice, without a bound. No release had this bug.

**Cause.** A shard does not know of refused exchanges, so it took the repetition as certainly new unless the report's own title was still withdrawn.

**Fix.** A tracker looks up the id of every repeated report among those that it has counted, holds or has left to another tracker. The last are kept in at most 1 MB more.
This relies on the leader having had the refused exchange, which a viewer sends there first.

**Tests.** `ReportDeduplicatorTest.refusedReportCountsOnceIfItsShardAcceptsTheRepetition`, `operations/refused_report_counts_twice`.
