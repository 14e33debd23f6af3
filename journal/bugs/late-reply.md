# late-reply: a leader's late reply sent the next heartbeats to its successor

Status: fixed

Found by a model that slowed `fsync` by 50 ms under a light load: 3 to 4% of the needs were unanswered.

**Cause.** The client had repeated its exchange at the successor, and took the reply for that tracker's. Its next heartbeat got a hint, which it followed only 3 s later.

**Fix.** It keeps the leader within a term, and follows hints at once. [leader-attribution.md](../leader-attribution.md) has the rules.

**Test.** `LateReplyTest`, `LeaderPlacementTest.plannedTransferLeavesNoNeedUnanswered`, and the system test `load/commit_latency_step_misroutes_heartbeats`, which had 0.03%.
