# prefixed-retry-url: a page's request filter breaks Shaka's retries

Status: fixed

A bypassed player failed with 1002 after one 503 from the CDN, if a filter of the page rebuilt each URL to add a token. A model testing the browser package's fixes found it; 0.4.0 fails too.

**Cause.** Shaka runs the filters again at each retry, and the URL still had the prefix `sowatch:`.

**Fix.** The prefix is added whenever Shaka sets the request's `attempt`, and removed before the filters run.

**Tests.** "the real URL at a retry" in `web/test/players.test.js`.
