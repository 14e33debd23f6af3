# alto-13: `map diff` failed after a restore

Status: fixed

Found by a model testing maps and their connectors. It compared the active version with that number minus one, which a restore or `--as-version` skips.

**Fix.** It is compared with its recorded predecessor. The first fix searched the answering tracker's history, which may have a gap ([feeds-3](feeds-3.md)).

**Test.** `MapReplicationTest.diffComparesANumberedPushWithThePreviousVersion` failed before the fix.
