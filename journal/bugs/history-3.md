# history-3: followers drop their withdrawals when an outdated one reaches empty trackers first

Status: fixed

Found by a model testing histories of restores. It was caused by the fix of [delivery-5](delivery-5.md). In a cluster that had once been restored, a withdrawn title played from the loss of all trackers until `restore` ran.

**Cause.** That fix held every differing record, and a held one was neither returned nor enforced. Its author had noticed the interval, and misjudged it as seconds.

**Fix.** Only what leads to the deletion of a file is held: deletions, replaced titles, and a new title under a name in use. Withdrawals and new names return at once, and a held deletion binds on its follower as a withdrawal.

**Cost.** With one `cluster_id`, a drill's withdrawals and new names reach production; both can be undone. If no restore follows within a day, the held deletions and replacements must be repeated.

**Test.** `ReturnedRecordsTest.withdrawalsAndNewNamesReturnToAnEarlierEpochAndADeletionStillBinds` fails without the fix. The reproduction on real processes now passes.
