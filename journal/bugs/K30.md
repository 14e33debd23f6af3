# K30: close followers take their pieces from servers

Status: open

Found by a model running the demo ([nat-lab.md](../nat-lab.md#the-demo)), whose timing was then made easier (W1).

**Measured.** With the first release's timing, joins 2 s apart and no lead, peers supplied 53, 57, 49 and 45% on a busy machine, so the demo failed in two of four runs. With its present timing they supplied 67%. No piece was late in any run.

**Cause,** from a log of each transfer. A viewer on a server fetches 6 s ahead, and reports a piece up to 4 s later. One that is 2 s behind therefore asks for each piece before it is reported, and stays on a server. The second and third viewers did so for the whole title. The lockstep detector needs more shortages than so few viewers cause.

**What regressed.** No single change. The first release gave 81% twice, with two viewers' worth of bytes from servers. Later features were switched off in the viewer, with the first release's timing and up to three demos on three cores:

| Switched off | Peers' share |
|---|---|
| Nothing | 52, 59% |
| The first piece from a server | 65% |
| Lease windows | 57, 65% |
| The lead of 2 s from costly sources (6 s instead) | 58, 69% |
| Windows and that lead | 63, 67% |
| All three | 69% |

In the logs, most of the rest follows the leader's death: sources return to its successor over several seconds ([return-times.md](../return-times.md)), and viewers get servers meanwhile. Each of the four was chosen for its gain at scale.

**A failed attempt.** A viewer on a server got a lead of 2 s if another had needed a server for the same or the next piece within 4.5 s, so that it fell behind far enough to follow. That passed the test below, but the demo gave 51, 59, 53 and 45%. It was removed, without measuring the scenarios. Only server bytes are at stake.

**Fixed: a burst was reported after its first piece.** A viewer fetches up to three pieces in a row, and sent its heartbeat when the first ended. It now waits for the last. In the simulated cluster, a follower that joins 0.1 to 5 s behind a free viewer gets 9 of 10 pieces from it. Delivery costs were not measured again.

**Open: a follower that is already on a server stays there,** as in the demo after its corrupt peer. A second attempt gave the viewer ahead a lead of 60 s, and the follower one of 2 s. It passed the expected failure below, but did not help the demo, where later joiners took the leader's slots first. It was removed.

| The demo with its first timing, two at once on three cores | Peers' share |
|---|---|
| Before (62% ran alone) | 62, 64, 54% |
| With the fix | 60, 55, 66, 61% |
| With the second attempt too, beside other load | 58, 58, 56, 61, 53, 55% |

**A third attempt** had two parts, and was removed. Before it, two runs of the demo with its first timing gave 58%. In the second, the 48 pieces from servers were 12 first pieces, 27 more of the first three viewers, and 9 after the leader's death.

| Part | Why | Result |
|---|---|---|
| A server's prefetch waits 1 s once its lease is due for a refresh | A heartbeat follows each piece, just when a viewer 2 s ahead lacks the next one | The expected failure remained: the heartbeat still followed the piece, and the first refresh comes at the ninth of ten pieces |
| A server's lease is given up after it has replaced a corrupt piece | The second and third viewers stay on that server | With both parts the demo gave 51% (one run). The first viewer also gave up its lease and fetched later, so nobody could follow it |

**Tests.** `CloseFollowerTest.followerGetsMostPiecesFromAViewerTwoSecondsAhead` failed before the fix. `followerLeavesItsServerForAViewerTwoSecondsAhead` was an expected failure. It has passed since about when viewers began to wait for hints; the commit was not isolated, and it asks for only one piece from the peer.
The demo with its first timing then gave 63 and 57%, as before, against the first release's 81%. So the bug stays open.
`followerOnAServerGetsMostPiecesFromAViewerTwoSecondsAhead` is its expected failure: such a follower gets 4 of 10 pieces from the peer, where the test expects more than 5.

**The present timing has little margin too.** On a busy machine, mostly two at once on six cores, the demo gave 61, 57 and 63% before [the last change of ranking](../slot-shortfalls.md), and 54, 67 and 52% on a build with it and other later commits.
It fails at 50%. These runs are too few to show whether the share fell.

**The demo could fail by chance.** It requires more than 50% from peers. These runs were eight at once on an otherwise idle machine, with four cores each:

| Build | Runs | Peers' share | Mean | Failed |
|---|---|---|---|---|
| f9c5b9fa8, before the last change of ranking | 16 | 53 to 69% | 58% | 0 |
| 1a6050080 | 16 | 49 to 65% | 58% | 1 |
| 1a6050080 without that change (32bdc22b7) | 16 | 51 to 68% | 60% | 0 |

I suspected the ranking, but the means differ by about one standard error. So the demo and `DemoTest` probably failed in a few runs of a hundred with each build. The limit and the demo's timing were left as they are, since the fault is this bug's.

**Fixed: a server that was given for lack of time was kept.** The attempts above all aimed at close followers, which was the wrong guess for the present timing. A trace of every exchange and transfer in a run of 61% had 46 pieces from servers:

| Pieces | Why |
|---|---|
| 21 | Each viewer's first, and the first viewer's others. No ranking can save them |
| 11 | Two viewers failed on the corrupt peer, and their urgent repairs got servers. One stayed there for nine pieces, although the first viewer had free slots at that time |
| 14 | Three viewers asked a new leader, which had not yet heard the holders |

Both kinds of list were treated as proof that no peer has the pieces: the viewer got a lead of 6 s and an interval of 10 s, and was to wait for a hint. A small shard sends one hint in 4 s, and none for a peer that was already free.

A viewer that gets a server from such a search now fetches only 2 s ahead, and polls. A larger budget of hints was rejected, since it would break the limit on hints in shards of a few hundred viewers.
A first version counted every new leader's warm-up, also that of a shard without holders, and failed six tests of hints and two of close followers.

| Build | Runs | Peers' share | Mean | Failed |
|---|---|---|---|---|
| 8f14c12d, seven at once with four cores each | 42 | 64 to 76% | 71% | 0 |

That build has the other fixes of 0.5.0 too, and the earlier rows are from another machine. With this change alone, three runs on busy cores gave 61, 67 and 73%.
`ShardHintTest` has both cases. The polls add exchanges during a new leader's warm-up: the simulator's tests of failovers pass, but no large failover and no delivery cost was measured again.

The follower on a server remains, with its expected failure, and the demo's first timing was not tried again.
