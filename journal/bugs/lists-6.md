# lists-6: a leader behind a slow link keeps its shards

Status: fixed

**Found** by a model testing source lists under faults. With an election timeout of 2 s and a round trip of 1.2 s to one tracker, its shards refused over half of their exchanges for all 80 s.

**Cause.** Its reports took longer than their timeout of 1 s, so the controller saw no leader to move, while its heartbeats still prevented an election.

**Fix.** The relayed transfer of [members-3](members-3.md). By reading, a control leader behind such a link would never have handed over, since no candidate reached it in time; a candidate now need not reach the leader itself.
The shards move after 10 to 30 s, not the 8 s of other late commits.

**Tests.** `LeaderReachabilityTest`. The reproduction passed in 3 of 3 runs, two of them with the control leader delayed.

**Remaining limit.** A tracker behind a slow link loses its shards only after 10 to 30 s.
