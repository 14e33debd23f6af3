# restore-3: a waiting publish reuses a title id

Status: open

Found by a model testing backup and restore. The forced leader accepted writes before the new epoch. It now starts the epoch before it opens (`TermOpeningTest`).

The fix is written but unconfirmed: no test was seen to fail without it.

The reproduction on real processes still failed in its one run.
