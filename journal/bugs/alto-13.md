# alto-13: `map diff` failed after a restore

Status: fixed

Found by a model testing maps and their connectors. It compared the active version with that number minus one, which a restore or `--as-version` skips.

**Fix.** A version without a parent is compared with the one before it in the answering tracker's history.

**Test.** `MapReplicationTest.diffComparesANumberedPushWithThePreviousVersion` failed before the fix.
