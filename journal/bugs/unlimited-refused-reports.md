# unlimited-refused-reports: reports with a withdrawn title's pass had no rate limit

Status: fixed

A model testing the reports' fixes had one viewer's 72,700 reports counted in 15 s. The limit allows 840. Each took heap, a query to every tracker, and the room of another viewer's id. No release had this bug.

**Cause.** The rate limit is in the shard, and a tracker [counts these reports](withdrawn-bytes.md) before any shard has the exchange.

**Fix.** Each serving thread applies the same limit to refused exchanges, in 4,096 buckets by peer id. Beyond it, the reply still names the withdrawal, but the reports are not counted.

**Tests.** `RefusalRateLimiterTest`, `operations/refused_reports_bypass_rate_limit`.
