# unreported-withdrawal: after a restore, a lost withdrawal was once not reported

Status: open

**Seen once, cause unknown.** At 4199d873, on an otherwise idle machine, `DivergedCatalogueTest.viewersPlayAndWithdrawalsBindUntilAndAfterAnImport` failed in a run of all checks.
It withdraws `film` with `--wait=60`, which printed no error, and restores an earlier backup. For 90 s the trackers then listed the two lost publications as diverged, but not `film`.
The test had passed in the three earlier runs of all checks since 78cd7a9d, which made reported withdrawals bind.

**Guesses, neither checked.**
- `--wait` returned before any follower had the withdrawal, for example because the followers that had just started were not registered yet. The confirmation would then be wrong.
- A follower had it, and dropped it or had its report settled when it read the restored catalogue. That would lose an acknowledged withdrawal.

**Test.** That test is unchanged and usually passes, so it cannot be an expected failure. The bug needs a reproduction first.
