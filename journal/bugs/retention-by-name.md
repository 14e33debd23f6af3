# retention-by-name: after a wrong clock, each backup deletes the previous one

Status: fixed

Found by a model testing the operator's tools. The backup host's clock was a year ahead for a day. After its correction, the 24 backups with future names stayed, and each new one displaced its predecessor.

**Cause.** The order of the names was taken for the order of the runs.

**Fix.** When a new name sorts before an existing one, `.order-TAG.txt` in the directory records the order of the runs, until the names agree with it again. Modification times come from the same wrong clock. Counting the future names apart would fail after a clock that was behind, and a sequence number would change the names that users' scripts match.

**Cost.** None with a correct clock.

**Tests.** `PeriodicBackupTest.latestRunsAreKeptAfterTheClockWasWrong` and `restore/wrong_clock_deletes_recent_backups`.
