# maps-11: `push --as-version` skipped two checks

Status: fixed

Found by a model testing maps and ALTO. It replaced a followed source, and dropped 99 of 100 prefixes without `--yes`.

**Cause.** Its path had no check of the subscription, and compared prefixes with an empty draft.

**Fix.** It starts from the latest version that any tracker still offers, which also keeps a lagging tracker from reviving old feeds. The subscription is now checked inside the committing transaction, for every kind of push.

**Test.** `MapReplicationTest.numberedPushAsksBeforeDroppingPrefixes`, `MapFollowTest.numberedPushDoesNotReplaceAFollowedSource`.

The test fails when the fix's deciding line is removed, and the reproduction exits with 0.
