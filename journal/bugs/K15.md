# K15: an overload outlasts the faults of some loaded schedules

Status: fixed

Found by `lab faults scenarios/fault-loaded.yaml`, in 3 of 10,002 schedules, while `RecoveryCheck` excused any pace above 85% load. Each traced schedule has a crowd of 1,000 viewers beside 500, and a tracker at its true limit.

**Cause, from a trace of each sender's first exchange.**

1. While a shard is down, fallback shards admit its crowd. Those viewers probe their home with heartbeats, which admission never refused, and return with the first acknowledgement. In 102985 the shard had about 1,000 senders after 40 s, of which under 30 had joined.
2. A short pace admits a few joins to replace the viewers that leave. A waiting crowd takes them all, so the pace never ends.
3. During a loss, and just after an outage, the load understates the demand, so too many joins pass.

**Partial fix.** An unknown viewer's heartbeat without a demand counts as a join. Beyond a burst of 1 s it is refused, with a retry time that grows to between 30 and 60 s, and the viewer stays on its fallback.
A short pace admits no joins while more are refused than it would admit.

| Seeds | Paced in the last 30 s, before | After |
|---|---|---|
| 102985, 103986, 104203 | 2 | 0 |
| The five of 100001 to 100200 that failed, with only the first fix | 5 | 2 |
| 100001 to 100300 | 7, with 21 to 45% of the needs | 3, with 11 to 17%; the check allows 10% |

**Cost.** At an overloaded shard, a viewer that it has forgotten, and that needs no piece at that moment, also waits that long, and meanwhile asks servers directly.

**A fourth cause, from a count of the exchanges by kind.** The load hardly fell as viewers finished: heartbeats without a demand grew from a tenth of it to a half. By reading, a viewer whose next join is refused keeps its previous link awake.
Meanwhile a queue under 4 s had no effect on anyone.

**Second partial fix.** The interval of peers without a demand grows by twice the queue, up to 4 s. `RecoveryCheck` counts only paced replies, so it does not see this slowdown.

| Eight sensitive timelines in five worlds each; the fix was chosen on these | Runs over 10% paced at the end | Mean paced in the last 60 s | Acknowledgements |
|---|---|---|---|
| Before | 2 | 5.7% | 1,283,000 |
| Failed attempt at the third cause: joins also yield to the peak load of the last minute | 3 | 5.8% | 1,277,000 |
| This fix | 0 | 2.4% | 1,273,000 |

With the fix, none of 100001 to 100300 ends overloaded, nor of the unused seeds 200001 to 200300, which were not run without it. That is weak evidence: an unrelated change of the ranking had already taken the first range from 3 to 0,
and any such change can make a seed fail again. Seed 200198 showed [another bug](paused-first-byte.md).

**Cost.** Under overload, such a peer that dies stays listed for up to 13 s, against 9 to 13 s, and learns of a wake request later.

**The third cause, fixed.** When the members' rate halves without a pace, joins leave room for the earlier rate until the members are back. `PacerTest.crowdLeavesRoomForMembersThatReturnFromAnOutage` had been an expected failure.

**A fifth cause, after hints.** Seeds 100067 and 100200 again ended with 14 to 21% paced. At about 100 exchanges a second, joins filled 90% of the CPU, and the random bursts above that reached the packet limit. Not reserving a round
while a crowd waits did not help (17 and 25%). Joins now leave two standard deviations of the arrivals free, and a viewer that is already watching in the shard is no join. The six seeds pass with both; the two were not tried apart.

**A sixth cause, from each thread's queue every 3 s: a limit cycle.** A tracker near its packet limit lost datagrams in a burst of about 5 s. The pacer answered this excess of a few percent with a whole round, 9 s, which cut the load by a third or more.
The queue then drained only by the spare capacity, in 20 to 40 s, although a pace below the members' interval delays few of them. Once it had drained, the next burst began the cycle again.

Near the capacity, a saturation of up to 1.5 rounds now gets a queue of 2 s, which stops the joins and paces nobody. A pace of under a round drains three times as fast. `sim` was used throughout; neither change has run on real trackers.

| Failed runs; mean paced in the last 30 s | 100067 and 100013, 8 worlds each | Those and the other five test seeds, 8 worlds each | 100067, 24 worlds |
|---|---|---|---|
| Before | 8 of 16; 11.6% | 8 of 56; 3.3% | 7 of 24; 5.9% |
| The short queue alone | 4; 5.4% | | |
| The faster drain alone | 2; 2.3%, and 4 with a slightly different formula | 4; 1.7% | |
| Both | 3; 5.0% | 3; 1.5% | 0; 0.1% |

The changes were chosen on these timelines. Of seeds 100001 to 100100, one failed before and none after, on builds that also differ in unrelated commits. No run had a violation.
**Wrong guess:** from 16 runs, the drain alone looked sufficient. Its traces still had the cycle.

**Cost.** Unanswered needs rose by 1% over the 56 runs, and by 6% over the 24. Cold trackers that are saturated for a few seconds no longer pace, so `LeaderPlacementTest` also counts their expired peers as an overload; both builds expire 39.

**What remained.** All three remaining failures had the timeline of 100013. In the two that were traced, the admitted viewers' demand is at the tracker's true limit, a sixth of it refused joins, and the pace stays at 4 to 5 s.
Many repeated joins, which are never refused, arrive during its 18% of loss; whether they cause the excess was not tested. Which seeds fail changes with any change of the ranking, so no expected failure can pin one.
`FaultScheduleTest.overloadEndsInEveryWorldOfATimelineWithACrowdDuringLoss` therefore runs that timeline in up to 100 worlds, and stops at the first lasting overload. On two builds, 1 of 12 and 1 of 8 worlds had one; four other timelines had none in 36.

**The last cause: repeated joins.** The fifth fix had exempted the join of a viewer that the shard had heard within 40 s, on the argument that it adds no load. Such joins were neither counted nor refused, and without the exemption the shard stays below its limit. Which viewers used it was not traced.

| Worlds 1 to 26 of that timeline | With a lasting overload |
|---|---|
| With the join reserve for [brief overloads](../brief-overloads.md) | 9 |
| Without that reserve | 5 |
| The reserve only below 70% of the recent capacity | 8 |
| That, and no replacement of viewers under a short pace | 8 |
| That, and joins only up to 82% | 8 |
| **Every join counts** | 0, and none of 100 has 1% of its replies paced at the end |

**Cost.** In those worlds, about a fifth more list requests are refused or delayed, and 10 to 20% fewer lists are served.

**Tests.** `FaultScheduleTest.overloadEndsInEveryWorldOfATimelineWithACrowdDuringLoss`, `HeldExchangesTest.slightExcessOfPeersWithoutADemandPacesNobody`, `PacerTest.waitingCrowdReplacesNoViewerUnderAShortPace`, `saturationOfOneRoundNearTheCapacityStopsOnlyTheJoins` and `paceThatDelaysNoMemberEndsSoonAfterTheSaturation`, and the six loaded seeds of `FaultScheduleTest`.
