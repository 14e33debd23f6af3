# stale-savings-table: the savings table stayed under other options

Status: fixed

A model trying the pages changed the grouping while Prometheus was slow, and saw the old table for 30 s. An end date without a time gave the figures for now.

**Cause.** The page replaced the table only when an answer came. An incomplete date has the empty value, and causes no `change` event.

**Fix.** A change of options clears the table and says that the report is loading. Only the latest request is shown. An incomplete date is an error.

**Test.** `web/test/pages.test.js`.
