# cheapest-source: under faults, some lists do not name the cheapest source

Status: breaks no promise

A lead from a model testing maps, which saw it in 1% of its lists. Its script was lost, so I wrote another: new viewers join beside two idle servers whose costs are swapped now and then, while the shard's leader is killed or paused 12 times.

| Run | Lists | Not the cheaper server of the list's map version |
|---|---|---|
| With faults | 2,353 | 85 |
| Without | 3,309 | 0 |

For each of the 85, the answering leader had not acknowledged a heartbeat of the cheaper server in the 2 s before. A server whose heartbeat is overdue, or that a new leader has not heard, is the last choice (`Ranker.scoreServerInSite`), since it may have died with the old leader.

So the effect exists, but it is no wrong answer: the listed server was live, and a silent one ranks last by design. Trusting it would name dead servers beside live ones.
