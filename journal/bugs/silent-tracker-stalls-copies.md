# silent-tracker-stalls-copies: after a restore, a hung tracker takes hours to remove

Status: fixed

Found by a model [testing the fixes of file copies](../testing-file-copy-fixes.md), before their release. After a restore, no tracker has any tree. One tracker was then paused. Its removal and its replacement's readiness advanced by 12 of 400 trees every 10 s, which would take 9 hours for 40,000 titles.

**Cause.** A pass fetches for 10 s, and a request times out after 10 s. Every pass asked the failed member again, so each of its 12 workers learned of one lost file.

**Fix.** A failed member that has not answered is not asked again until every pending file has been tried, or it no longer counts as failed. The removal then took 30 s.

**Cost.** None.

**Tests.** `PeerReaderTest` and `origins/hung_tracker_stalls_removal`.
