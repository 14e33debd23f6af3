# control-9: rebuilds wait for a full disk

Status: open

Found by a model testing the control group. Any reporting tracker counted as a target. `DiskProbe` now syncs 4 KiB every 2 s, and a tracker that fails it counts as down (`ReplicaPlannerTest`).

The fix is written but unconfirmed: no test was seen to fail without it.

The reproduction on real processes passed in its one run with the fix.
