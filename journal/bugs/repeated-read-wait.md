# repeated-read-wait: a wait of 22 s was reported as a startup of 2 s

Status: fixed

A model testing the reports paused the origin, with a player that repeats its request after 10 s.

**Cause.** `ViewingCounter` dropped an unserved wait during the start, and measured each later attempt by itself.

**Fix.** A wait continues an unserved one if it begins within that one's duration after its end, but at least within 1 s and at most within 10 s. So a retry with a backoff continues it, and so does a switch of rendition, while a read that was skipped at once does not. The browser package shares this code.

**Tests.** `ViewingReportTest.repeatedReadsAreOneStartupOrOneStall`, `access/repeated_request_shortens_reported_startup`.
