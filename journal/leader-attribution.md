# Which tracker answered, and slow commits

## Problem
Three faults left needs unanswered although no tracker was overloaded.

| Fault | Before |
|---|---|
| 50 ms more for `fsync` ([late-reply](bugs/late-reply.md)) | 3 to 4% of the needs unanswered |
| A planned transfer | Up to 13% for 10 s |
| 500 ms for `fsync` on two trackers, and the third dead | Goodput of 39% at 5,000 viewers |

They had two causes in the client. A reply does not name its sender, so a client that had repeated its exchange at the successor credited the leader's late reply to the successor.
And a routine heartbeat left a leader hint to its next round, 3 s later, which is the limit of the promise.

## Hints are followed at once
| Option | Verdict |
|---|---|
| **Follow every first hint at once** | Chosen, and less code. Each client of a moved shard sends one more datagram. With polling viewers, a move of one shard of three gave 1.4 times the normal rate in 5 s, and of two at once 1.5 to 1.7, which is above the gate. One tracker of six moves a sixth of the clients |
| Wait 2 s instead of 3 | It lowers the peak only while intervals are about 4 s. Not built |
| The former leader forwards exchanges | Its replies must take the same way back, for the clients' NATs, and it is gone after a restart. Not built |
| Announce the move one interval ahead | No extra datagram, but a new field and a second clock for each move. Not built |

A stopping tracker also redirected for only 1 s, so three quarters of its clients met a closed port. It now goes on while clients come, for up to 5 s. A first version waited for the rate to fall to 5%, and always took its whole 10 s:
a tenth of the clients have longer intervals.

With both changes, a rolling restart of three real trackers with 24,000 viewers left at most 3 of 5,300 needs a second unanswered in any 5 s, against 340 to 550 at each move. One run each.

## Attributing a reply
The rule that the bug's report had tried is to keep the leader within a term. Alone, it would make a wrong guess last for the whole term. Each row below adds to the one above.
The figures are from `sim`, with 2,000 viewers on one shard: the leader dies, and 9 s later commits take 1.3 s for 2 s ([K27](bugs/K27.md)).

| Rule | What it fixed |
|---|---|
| Keep the leader within a term, but adopt the alternate at the second such reply in a row | late-reply: 0.03% unanswered on real trackers |
| Adopt it at once if the leader has been silent for 3 s | A client with a wrong guess lost two heartbeats instead of one: 20 to 50 a second for 15 s |
| Keep a leader that a hint has just named, even if the term is new | 270 clients went back to the dead leader: they had repeated their exchange there just before the slow new leader replied |

I found the last by printing each client's sequence of targets, timeouts and hints, and counting equal sequences. Three guesses from reading had been wrong.

**Not built.** A field in the reply that names its sender would end the guessing, for new clients only. The datagram's source address cannot: over HTTPS there is none, and a wildcard socket may reply from another.

## Reaching the successor
With intervals of 10 s, a round has two attempts. After a recent loss, both went to the leader, so at least 1.6% of the clients met a dead leader twice and then waited 3.2 s. That was the list p99 after a tracker's loss.
Such a round now has a third attempt. A timeout at a former leader also counted as a loss, which marked most clients after each restart. Both were found by reading, and are shown only by unit tests.

## Slow commits
`load/slow_disks_and_dead_tracker` is the third fault. A commit then waits for the running sync and for its own, so about 1 s, which was also the limit from which a leader refused everything.

| Change | Goodput in the worst 10 s | Expiries in the `sim` run |
|---|---|---|
| The client's changes | 72%, with a third of the exchanges refused | 201 |
| Refuse from 2 s, which still leaves a reply 1 s | 85% | 7, with the next row |
| Retries during commits of over 500 ms are no sign of a packet limit | They had caused 10 to 15 s of pacing | |
| A leader answers `NOT_LEADER` after 2 s without a commit, not 1 s | | 4 |

A shard still moves when its commits take over 1 s and a follower is faster.

**Cost.** An isolated leader is silent for 1 s longer. Slow commits also make clients repeat more than refusals did: the `sim` run's worst 5 s had 2.2 times the normal rate, against 1.8.
