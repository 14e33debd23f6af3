# withdrawn-bytes: the report lacked the last bytes of a withdrawn or deleted title

Status: fixed

A model trying the pages withdrew a playing title, and the report had 76.0 of 84.8 MB. A title that was deleted early had no bytes and no start.

**Cause.** Trackers refuse every exchange with a withdrawn title's pass before a shard sees it, and its viewing reports with it.

**Fix.** The tracker that refuses such an exchange counts its reports, through the [deduplication](../report-deduplication.md) that repeated reports use. The viewer takes the refusal as their acknowledgement.

**Tests.** The report's case in `web/test/pages.test.js` fails without the fix. `SavingsReportTest` covers the Java SDK, which lost no bytes in two tries before the fix either.
