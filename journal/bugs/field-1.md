# field-1: an Error leaves a tracker half started

Status: open

Found by a model testing installation. The handler of errors was installed after the start, and now precedes it. It has no test.

The fix is written but unconfirmed: no test was seen to fail without it.

The reproduction on real processes passed in its one run with the fix.
