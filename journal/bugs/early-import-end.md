# early-import-end: an import ends while followers are still reporting

Status: fixed

Seen by a model testing [diverged histories](../testing-diverged-histories.md): 40,000 records took four imports, and nothing said that more would follow. Under load, six of nine imports failed because a report had arrived during their request.

**Fix.** Trackers store the time of the latest report that was at least half full and had a new record. `import` and `discard` go on until 20 s after it, and repeat a request that a report has refused. That needs nothing new from followers, so it works during an upgrade.

**Cost.** An import of 250 records or more takes up to 20 s longer. A follower that reports only after a longer pause, as one that was down, makes `status` exit with 3 again.

**Test.** `DivergedCatalogueTest.importWaitsForTheRestOfALargeReport`.
