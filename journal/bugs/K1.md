# K1: a removal and an emptied disk lose a map

Status: open

Found by a model reading the journal. A removal now waits until a majority of the remaining members report the committed version (`ReplicaPlannerTest`). A push must also commit only for the members that it staged for.

The fix is written but unconfirmed: no test was seen to fail without it.

The reproduction on real processes passed in its one run with the fix.
