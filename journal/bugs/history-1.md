# history-1: a tracker that clients cannot reach keeps small shards

Status: open

**Found** by a model testing replication: with 80 members a tracker and UDP dropped, the shards had not moved after 30 s, in 2 of 2 runs. With 110 they moved after 4.9 s.

**Cause.** `IsolationDetector` needed 100 members, so that 3 silent seconds are no chance.

**Partly fixed.** It now needs 300 member-seconds of silence from at least 10 members: 4 s with 80, and 30 s with 10. That is checked in `IsolationTest`, and was not rerun on processes.

**Open.** With fewer than 10 members nothing moves. Their silence is as likely to mean that they have left, and a false finding keeps a tracker from leading for 2 minutes.
`IsolationTest.isolatedLeaderOfFewMembersHandsOver` is the expected failure.
