# slow-commit-retries: after slow commits, viewers take over 3 s to find a successor

Status: fixed

**Found** by a model, once [slow-pre-vote](slow-pre-vote.md) was fixed. In `load/slow_disks_and_dead_tracker`, every shard has a leader from 3 s after the kill, and commits take about 900 ms.
From 15 s after the kill, 1.6 to 3.6% of the needs of the worst 10 s still wait over 3 s, in three runs. The limit is 1%. Nothing is lost, and the lab found no violation.

**Evidence.** The unanswered needs follow the datagrams that still go to the dead tracker, second by second. Both peak 18 s after the kill, one refresh interval after the last replies from that tracker.

**Wrong guess:** that slow commits use up the tokens. Each link's trace showed other causes.

| Cause | Fix | Gain |
|---|---|---|
| After two late replies in a row, a viewer adopted the alternate that it had asked last, which was dead | A leader that has answered alone in this term, or that a hint has confirmed, is kept | In `sim`, needs without a reply in 3 s fell from 5.4% to 0.5%. Real: still 3.08% |
| A server's next heartbeat restarted its timeout, so it never asked the successor | The earlier timeout stays | In `sim`, it took 12 s to find the successor |
| The winner of an election that took 3.1 s answered `NO_QUORUM` until its first commit. A viewer counted each held copy of that, and left for a fallback shard | The winner reports no silence, and copies count once | Real: 0.83% and 0.04% |
| The new leader's first replies were over 3 s late, and ignored | Their term still shows who leads | Real: 0.04% twice |

**Tests.** `load/slow_disks_and_dead_tracker`, `LateReplyTest`, and in `TrackerClientTest`, `copiesOfOneReportOfNoQuorumCountOnce` and `serverAsksTheSuccessorAlthoughItsTimeoutExceedsItsInterval`.
