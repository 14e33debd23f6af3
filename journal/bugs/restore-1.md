# restore-1: a forced recovery loses an acknowledged write

Status: open

Found by a model testing backup and restore. The forced leader committed uncommitted entries under revisions that the lost majority had used, and copies were compared by revision alone.

Each leader now writes its term to the table. Survivors store the best copy before they are forced, and the leader adopts the better table by epoch, term and revision (`TermOpening`, `TermOpeningTest`). It costs one write for each election.

The fix is written but unconfirmed: no test was seen to fail without it.

The reproduction on real processes passed in its one run with the fix.
