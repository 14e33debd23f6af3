# control-5: removing all replicas of a group deadlocks

Status: open

Found by a model testing the control group. The change waited for a handover that had no target. Followers now move first, and a leader without a successor removes itself, at the cost of an election (`ReplicaPlannerTest`).

The fix is written but unconfirmed: no test was seen to fail without it.

The reproduction on real processes passed in its one run with the fix.
