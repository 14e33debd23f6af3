# K2: a forgotten vote can give one term two leaders

Status: fixed

**Found** by a model reading the journal, which listed the case as outside the recovery rule's argument. It was never seen on processes.

**The counterexample.** The members change from {A, B, V} to {A, V, X}, and only X has the joint entry.
1. X gets V's vote in term t+1, and pauses.
2. V restarts from an old disk. A and B answer its survey with term t, and neither log names X.
3. V votes in t+1 again, and so elects a leader. B grants X's delayed request, and X leads t+1 too.

`fencing.pml` could not find this: it has three nodes and atomic elections. `votes.pml` has four and separate votes, and finds two leaders in a term if the fix is removed.
With it, the model holds over 246,864 states. It does not model log contents.

**Fix.** Before a candidate counts a second node's vote, it asks all its voters again, and each must repeat its vote (`VoteConfirmation`). A voter that forgets afterwards starts its survey after all those votes
were cast, and so finds the term. In the counterexample, V does not repeat its vote. No clock is involved, and voters of earlier releases answer a repeated request too.

**Rejected.** Refusing one more term after a restart proves nothing, because X can campaign twice. Asking every tracker would end restarts beside a dead one.

**The first fix, replaced.** A candidate counted votes for 2 election timeouts, and a started replica waited 2.2 before its survey. A model reviewing it noted that this assumes the same `election_timeout_ms` everywhere,
which a rolling change breaks. Enforcing that would forbid such a change, and a constant window would end elections on slow links or disks.

**Cost.** One more round trip in an election that needs two other votes, which happens only during a change of members. A candidate of an earlier release confirms nothing.

**Tests.** `model/check`. Both cases of `VoteConfirmationTest` fail without the confirmation. They replace the tests of the window and of the delay.
