# core-5: a new leader forgot an acknowledged report of corruption

Status: fixed

Found by a model testing the trackers. After a restart of the leader between two viewers' reports, 25 of 25 later lists named the peer.

**Cause.** Only the ban was logged. The first accuser was in the leader's memory.

**Fix.** The first accuser is logged in the peer's `LeaseHistory` ([K10](K10.md)), in the batch that acknowledges the report. Backoffs for other failures still end with a term; they exclude nobody for long.

**Test.** `ShardAnswerTest.accusersInDifferentTermsBanAPeer` was an expected failure.
