# An independent check of the failover protocol

## Problem
Since 33d20ae, a new leader inherits stamps and starts from a standby, clients keep a send budget and a pace, elections are faster, dead replicas are fenced, and shards can be added.
An author of none of these changes checked them against the promises: with faults on real processes, by reading, and by comparing the tests with the release's.

## Promises and their checks
| Promise | Checked from the clients' messages | Not checked that way |
|---|---|---|
| Hash | `hash`, on modelled transfers | Real bytes |
| Slots, and a lower report within 47 s | `slots` | A leaked slot |
| A viewer's map version never falls | `map_version` | |
| An acknowledged report survives, and outlasts 5 minutes of silence | `durability`, with audits | Power loss and partitions between trackers: these runs use signals and one machine |
| No list names a peer 20 s after its last message | `silence` | |
| A live source, or a refusal; the piece while a server has a slot | `live_source` | Explicit overload (`OverloadTest`) |
| Every group recovers without an operator | A run is void otherwise | |
| Access | | Only by its named tests |

## Runs
The first command of [guarantees.md](../docs/guarantees.md): 480 s, four real trackers, 10,000 viewers at the start, modelled transfers. One or two runs shared a VM of 8 vCPUs.

| Commit | Seeds of complete runs | Listings checked | Audits | Violations | Void |
|---|---|---|---|---|---|
| ffbb7e1 | 171, 221, 223, 231, 233, 242, 252 | 3,901,698 | 200,128 | 0 | 231 and 233 did not recover; the generator lagged in 171, 231, 242 and 252 |
| 9e6aca4 | 171, 242, 252, 321, 323, 343, 373 | 3,923,228 | 204,633 | 0 | 242 lagged |
| f44f849, with the fix below | 231, 233, 463 | 1,496,028 | 80,285 | 0 | None |
| 20f3b78 | 151, 521, 523, 541, 543 | 1,935,323 | 89,768 | 0 | None |

- Fifteen runs were stopped early, to free machines for a later build or to pin their trackers. They have no report.
- Seed 151 was aborted twice, with the generator 30 s behind, both times beside a second run. Alone, it completed.
- All three complete runs without `--tracker-cpus` were void, with a generator lag of 0.35 to 6.8 s at p99; two of them ran beside a simulation of low priority. The documented command now has that option. Seeds 231 and 242 lagged once with it too; the cause was not found.
- During seed 373, `sowatch shard grow` raised the shards from 8 to 11.
- `epoch-silence`, 780 s at ffbb7e1: no violation in 827,155 listings and 5,518 audits.
- `fault-base`, 3,000 schedules each at ffbb7e1 and 20f3b78: none failed, in 20.3M and 19.7M listings, and 529,000 and 509,000 audits.
- `fault-loaded`, 200 schedules from seed 20001 at 20f3b78: no violation, but **seed 20118 failed** with a lasting overload. In its last 30 s, 15% of the needs were paced, against a limit of 10%, and 1% unanswered.
  It has 33 s of 33% loss, during which most viewers switch titles. It was not diagnosed.
- The runs miss the gate, which they are not meant to meet: their faults take all trackers, and servers too.

## A group of two voters never recovered from a lost disk
Seeds 231 and 233 ended with shards that had no leader, although all four trackers ran. JRaft refuses a pre-vote from a node that the local log does not name. Among three voters, the other two
elect a leader without the replaced disk. After fencing, its vote is needed.

| Seed | State |
|---|---|
| 231 | One of two voters found its files corrupt, and so knew no members. It refused the other |
| 233 | Both voters waited to catch up with the fenced replica. That happens if the leader logs its return, reaches only that replica, and loses its disk: the other voter then refuses the only candidate |

| Option | Verdict |
|---|---|
| Give a recovering replica the surveyed members | Writes a configuration that no log entry backs, and the second case has an intact disk. Not built |
| **Grant the pre-vote of an unknown candidate with a better log, once no leader is left** | Chosen. A pre-vote binds nobody, and the recovery gate and JRaft still decide the vote |

`RecoveryTest` has both cases, which time out without the fix. Started again, the disks of seed 233 still had no leader after 50 s at ffbb7e1, and were ready at f44f849.
`fencing.pml` checks only safety, and the simulator has no fencing, so only real processes could show this.

## Reading
| Rule | Finding |
|---|---|
| A reading names the boot | Holds. It names a term, a process reports only terms that it led, and no reading is stored. The local time precedes the request, and nothing is extrapolated |
| An offer is ordered after each confirmed reduction | Holds. A lower offer renumbers the holdings, and the source frees slots only once that number is stored |
| Advanced echo | Holds. It never passes the time of sending, and the reclaim time moves with it |
| Standby | Holds. It has no times, sees only committed records, and a restore or a term takes it away |
| Held exchanges, transfer | Hold. A reply still waits for a commit in its own term, and liveness is dated by the echo |
| Fencing | No counterexample to durability |

Reading found two counterexamples, both fixed since:

- **A restart during `shard grow`.** A restarted server ends its hold once every shard that it knows has confirmed. If its first tracker and all those leaders lack the new shard count, it misses its predecessor's leases in the new shards.
  Assignments can then exceed its slots for up to 47 s. Uploads cannot, because those tickets name the former process. Titles move 15 s after the announcement, so the trackers must be that stale, unless a viewer falls back earlier.
  The old shards now log the count before the announcement, and give it to every server (`ShardCountTest`). A freshness lease on the routing table would have made safety depend on the control group,
  and always waiting 47 s would have slowed every restart. The record is a new kind in format 3: a new version byte in each batch would stop old followers during a rolling upgrade.
- **A lower report in an incomplete update** carries the number of its last change, not that of the reduction. A delayed, higher offer can then renew leases at a new leader until the next exchange. The source has freed no slot by then.
  A reduction now renumbers the pending changes too (`HoldingsLogTest`).

## Can the checks fail?
Each row removes one rule. I expected the fault schedules to find most of them.

| Removed rule | Of 500 `fault-base` schedules | Of the seeds of `DelayedOfferTest` |
|---|---|---|
| A lower offer renumbers the holdings | 0 | 44 of 100 |
| An inherited stamp keeps its age | 0 | 27 of 100 |
| The standby follows new leases | 0 before the simulator had a standby; now 245 | 98 of 100 |
| The reclaim time follows the advanced echo | 0 | 0 of 1,500. `TrackerClientTest` and `slots.pml` have a case for it |
| `isOrderedAfterRecord` compares the numbers | 0 | 0 of 100. `acceptOffer` compares them again before it lists the source |
| None | 0 of 3,000 | 0 of 1,500 |

A delayed datagram goes to the former leader, so random delays seldom bring an old offer to a new one. `DelayedOfferTest` delivers one at each election, between the production clients and shard.
Small simulations now start every second term from a standby.

## Tests that changed since 33d20ae
| Test or rule | Verdict |
|---|---|
| `SourceLifecycleTest.restartedServerOffersSlotsOnceEveryShardHasConfirmed` | Its bound of 4 s had become a wait of up to 120 s. **Restored** |
| `TrackerClientTest.backsOffWhileShardIsUnreachable` | Had lost an assertion. **Restored** |
| `SaturationDetectorTest`, `AdmissionControllerTest` | Deleted with their subjects. `PacerTest` and `OverloadTest` cover storms, bursts, goodput and recovery; members are paced, not refused. Which purposes are refused was untested: **added** to `OverloadControllerTest`. Shedding joins for a shortage of sources or for costly hints is gone, with its four tests |
| `OverloadTest`, new | Weaker than promise 5: at three times capacity it skips the first 50 s of members and 5 s of joins, and under a packet limit it lets peers expire |
| `ShardLivenessTest.peerThatMissesAHeartbeatIsReplacedInLists` | 8.9 s instead of 7 s, by design, and now bounded on both sides |
| `ServerSearchTest.overloadedServersAreAskedOnceASecondInAll`, and the bound on a crowd's requests | Looser by design, up to 11 requests a second, so that a freed server is found in time; new cases check that |
| `TrackerClientTest.closingLinkToDeadShardEndsWhenItsBudgetExpires` | Allows 11.5 s after the reclaim time instead of 6 s, for the advanced echo and the spacing. The lower bound, which is the safe one, remains |
| `TrackerClientTest.retransmitsEqualExchangeThenTriesAnotherReplica`, the three election cases that now send a repair; `TrackerFailureTest.totalOutageCausesNoRetryStorm`; `PreVoteFilterTest` | As strict, or stricter |
| `PacketLimitEstimatorTest.estimateFollowsLimitThatHasGone`, new | Its pace went from 10 s to 5 s when probing was slowed. Another case allows a long pace 420 s |
| `ControlFailureTest` | Ranges replace exact title ids, since a recovery now skips ids. The ids are still new |
| `ViewerTest.readFailsIfTheCacheCannotBeWritten`; `MapDraftTest`'s IPv4-mapped conflict; `TicketAndPassTest`'s cookie; `SourceFailureTest` | The behaviour changed on purpose, and each new one is asserted as exactly |
| Four reader cases of `PlaybackTest`, now in `ReaderTest`; the cases now in `ViewerAccessTest` and `AdminClientTest`; `exampleSavesATitle`, now `EmbeddedSdkTest`; `SlowClientTest`; `MonitoringTest`; `ShardRankingTest`; `SimulationTest` | As strict. `readerThatJumpsBackIntoCacheGetsGapFilled` no longer checks the order of the fetches |
| `MatchingBoundsTest`, now `SlotMatchingTest` | Lost the check of a bound that was replaced. `DeliveryCostBoundTest` has examples, but no brute-force comparison |
| `NettleTest`, `NettleAesGcmTest`, the two reverse-lookup cases of `HttpServiceTest` | Deleted with their subjects |
| Checker: expiry between an audit's pages; exchanges that pass while an audit is shed | As strict. Pages that were read must be right, and only an exchange without changes passes |
| `slots.pml`: `NO_TERM_CHECK` | Replaced by `NO_ORDER_CHECK` and `NO_LOGGED_REDUCTION` |
| Scenarios | None of the release's changed |

The other changed tests follow renamed or moved code.

## 1M viewers with times to return and lease windows
`zone-faults --scale 0.5`, seed 305, at 433c9753; one valid run, without a violation. Unlike a killed process, these trackers sent nothing after their power loss.

| | Seeds 301, 303, before | Seed 305 |
|---|---|---|
| List p99 in the worst 5 s after one tracker's loss | 13 s, 16 s | 1.2 s |
| Live sources expired in that minute | 16,500, 1,000 | 7 |
| The same p99 after the zone's loss | 0.27 s, 13 s | 14 s |
| Rise of the server share, points | 1.8, 1.4 | 2.6: the gate is missed |
| Viewers for each busy core | 138,000, 111,000 | 93,000 |

After the zone's loss, one survivor received 106,000 datagrams a second while the others had 45,000 to 66,000. It then lost most of its load, and kept 18,000 beside two trackers with 70,000.
The next thing to examine is why the successors were not spread, and why the planner overshot. The two earlier runs may have had a different kind of power loss, so the rows compare only roughly.
