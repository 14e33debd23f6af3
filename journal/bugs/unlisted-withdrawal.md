# unlisted-withdrawal: `title list` shows a title as available that followers have withdrawn

Status: fixed

Recorded as a limit of [operator-3](operator-3.md), for a record that a removed key had signed. It held for every lost withdrawal until the import.

**Cause.** The list read only the trackers' records.

**Fix.** It shows such a title as "withdrawn on followers", also with `--withdrawn`. In JSON, `state` is unchanged, and `is_withdrawn_on_followers` is true.

**Tests.** `LateReportTest.withdrawalThatARemovedKeySignedIsListed` and `DivergedCatalogueTest.viewersPlayAndWithdrawalsBindUntilAndAfterAnImport`.
