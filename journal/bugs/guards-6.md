# guards-6: one viewer kept a healthy peer out of everyone's lists

Status: fixed

Found by a model testing the guards. One viewer alternated between reporting a peer `UNREACHABLE` and reporting bytes from another; 3 and 4 of 100 other lists named the peer.

**Cause.** One such report unlisted the peer until its next heartbeat, because it has usually left.

**First fix.** At most one report in 10 minutes did so. That passed the reproduction, but one viewer could still unlist a healthy peer for 4.5 s.

**Fix.** The tracker is the second witness: a report only removes the peer's allowance for one lost heartbeat. A peer that keeps its schedule is never unlisted by one viewer.

**Cost.** A peer that has really left stays listed until a second viewer reports it or its heartbeat is due, at most 5 s after its last.

**Tests.** `ShardAnswerTest.oneViewerCannotKeepAPeerUnlisted` and `oneReportUnlistsOnlyAPeerThatAlsoMissesAHeartbeat`.
