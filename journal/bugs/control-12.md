# control-12: a hung disk stays a ready voter

Status: open

Found by a model testing the control group. Nothing timed a write. A probe that takes over 10 s now makes the tracker not ready, and it is fenced (`VoterPlannerTest`).

The fix is written but unconfirmed: no test was seen to fail without it.

The reproduction on real processes passed in its one run with the fix.
