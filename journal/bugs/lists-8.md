# lists-8: a change of leader ended a peer's backoff

Status: fixed

Found by a model testing the lists. After two acknowledged reports and the leader's death, the peer was listed again after 3 s, not 15 s.

**Cause.** Only reports of corruption were logged.

**Fix.** `FailureRecords` logs a peer's last accuser, its count of backoffs and the time that is left. Leaders share no clock, so the peer's exchanges refresh that time every 8 s.
Earlier releases treat the record like a lease history ([K10](K10.md)).

**Cost.** An election lengthens a backoff by the time since the last refresh, and forgets a success in that time. A server's backoff, which only makes it the last choice, is still not logged.

**Test.** `ShardAnswerTest.backoffOutlastsElectionsDoublesAndEnds`. The reproduction lists the peer again after 16.4 s.
