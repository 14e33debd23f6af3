# superseded-slow-report: the status page never showed a report that took over a minute

Status: fixed

A model reviewing the [fix of the stale table](stale-savings-table.md) held the report's request in Chromium. No release had this bug.

**Cause.** The page ignores all but its latest request, and sent another every 60 s, although a request may take 100 s.

**Fix.** The next refresh is due 60 s after the response.

**Test.** `web/test/pages.test.js`.
