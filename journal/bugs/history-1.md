# history-1: a small tracker that clients cannot reach kept its shards, and dormant peers made a healthy one lose them

Status: fixed

A model testing replication found the first: with 80 members a tracker and UDP dropped, the shards had not moved after 30 s; with 110 they moved after 4.9 s. A model testing the shard fixes found the
second: 2,500 dormant peers beside 120 viewers got a tracker that answered 30 exchanges a second declared unreachable.

**Cause.** `IsolationDetector` compared the exchanges with the number of members. Below 100 it decided nothing, since so few may all have left. And members include dormant peers and the records of departed sources, which send nothing.

**First attempt.** Requiring 300 member-seconds of silence from at least 10 members left smaller trackers out, and kept the second bug.

**Fix.** `ContactMonitor` counts the members that have sent heartbeats in the last 15 to 30 s; a new leader starts from its leases. Below 100 of them, the detector goes by servers, which send every shard heartbeats:
a tracker is isolated if it has heard none for 13 s, and almost no viewer, while another tracker hears one.

**Measured.** With one real server, no viewer and UDP to one of three trackers dropped, its shards moved after 12 s. Stopping the server for 25 s moved none. The dormant peers moved none either.

**What remains.** A small cluster without any server moves no shard, and has nothing to deliver either. The finding is for a whole tracker, so one shard whose commits are late stays ([late-shard](late-shard.md)).

**Tests.** `IsolationTest.smallTrackerIsJudgedByItsServers`, `ShardLivenessTest.leaderKnowsWhetherServersReachIt` and `leaderExpectsHeartbeatsFromNeitherDormantNorDepartedPeers`. Each fails with its part of the fix disabled.
