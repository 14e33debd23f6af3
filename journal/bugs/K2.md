# K2: a forgotten vote can give one term two leaders

Status: fixed

**Found** by a model reading the journal, which listed the case as outside the recovery rule's argument. It was never seen on processes.

**The counterexample.** The members change from {A, B, V} to {A, V, X}, and only X has the joint entry.
1. X gets V's vote in term t+1, and pauses.
2. V restarts from an old disk. A and B answer its survey with term t, and neither log names X.
3. V votes in t+1 again, and so elects a leader. B grants X's delayed request, and X leads t+1 too.

`fencing.pml` could not find this: it has three nodes and atomic elections. `votes.pml` has four and separate votes, and finds two leaders in a term if either half of the fix is removed.
With both, it holds over 255,078 states. It does not model log contents.

**Fix.** A candidate counts a term's votes only for 2 election timeouts after its first request (`VoteWindow`). A started replica waits 2.2 before its survey. So every vote that can form a quorum with
a forgotten one was cast before the survey, by a member that the survey asks.

**Rejected.** Refusing one more term after a restart proves nothing, because X can campaign twice. Asking every tracker would end restarts beside a dead one.

**Cost.** Up to 1.1 s at each start; time since the process started counts. While a replica moves, safety now assumes the same `election_timeout_ms` everywhere, and clock rates within 10%. Nothing enforces that: the candidate in question is the one that the survey cannot ask. A candidate of an earlier release has no window.
`TestCluster.assertNoLeaderIsElected` watches for 2.2 timeouts longer, so that it stays as strict.

**Tests.** `model/check`. `VoteWindowTest` and `RecoveryTest.restartedReplicaWaitsUntilItsForgottenVotesHaveExpired` each fail without their half.
