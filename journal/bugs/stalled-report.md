# stalled-report: `import --title` stops the report that it waits for

Status: fixed

Found by a model [testing the catalogue's fixes](../testing-catalogue-fixes.md). During a report of 12,000 records, the command imported 6 of 20 selected titles, and said that another was "neither diverged nor in the catalogue".

**Cause.** While it waited, the command sent a decision every second. After each decision, followers repeat their reports from the first pending record. The unselected records stayed pending, so the report never got further, and after 20 s without a new record it counted as complete.

**Fix.** With `--title` or `--follower`, `import` and `discard` wait for the report's end before their first decision.

**Cost.** During a large report, a selected title is imported only after it. `withdraw-title` does not wait.

**Tests.** `divergence/selective_import_stalls_report` and `DivergedCatalogueTest.importOfOneTitleDoesNotRestartALargeReport`.
