# control-8: added shards wait for a dead founder

Status: open

Found by a model testing the control group. An unannounced shard, which has acknowledged nothing, is now forced to its other two founders after 15 s. It has no test.

The fix is written but unconfirmed: no test was seen to fail without it.

The reproduction on real processes passed in its one run with the fix.
