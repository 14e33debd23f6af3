# control-8: added shards wait for a dead founder

Status: fixed

**Found** by a model testing the control group. A tracker died just after `shard grow 12`. After 90 s, 5 of 13 groups had no leader, no tracker was ready, and the dead one could not be removed.

**Cause.** A new group waits for all its founders, while fencing and repair need a leader.

**Fix.** After 15 s the control leader forces such a shard to its other two founders, and the ordinary repair follows. That is safe only before clients learn of the shard, which until then has acknowledged nothing.
"All answering logs are empty" was rejected as the condition: it also holds after two disks are lost.

**Tests.** `VoterPlannerTest.addedShardStartsWithoutDeadFounderOnlyBeforeItsAnnouncement` fails without the rule. The reproduction passes (2 runs).
