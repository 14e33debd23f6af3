# control-4: a new address is never learned

Status: open

Found by a model testing the control group. The layout overrode announcements, and its update needed the moved tracker. An announcement now wins until the layout changes, and members relay it. It has no test.

The fix is written but unconfirmed: no test was seen to fail without it.

The reproduction on real processes passed in its one run with the fix.
