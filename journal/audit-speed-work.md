# An audit of the work on speed

**Problem.** After aceb207e, trackers and clients changed for speed: threads that receive, open, seal and send for a shard, Raft's heartbeats and batches, searches, overload control,
retries, intervals, and the placement of titles and leaders. A model that wrote none of it audited the five promises, and reviewed every existing test that had changed.

**Result.** No run showed a broken promise. The audit's own limit on intervals was outdated. Twelve existing test cases are weaker or have another workload, and three changes loosen what the lab or the audit measures.

## Method

Trackers were real processes, and shared four cores with the load. During the last three runs, other work used those cores too.

- **Protocol clients.** The [extended audit](../system-tests/audit/README.md) records what 300 or 400 viewers and 4 servers send and receive, and checks that history. They include dormant and woken peers, relays and HTTPS.
- **Offloading.** That load alone starts no extra thread. So `lab run` added viewers behind home routers, with returning devices, and `-XX:CompileCommand=exclude` left the shards' searches to the interpreter.
  The threads' CPU times in `/proc` showed when a sender thread worked. Serving threads passed 55% mostly by waiting for a processor, not by their rate.
- **The lab's own checker**, with the production logic of viewers and servers: `process-faults` with the routers and devices of `homes`, `--random-faults`, three shards, and trackers without C2.
- **Real bytes.** `playback_audit`, with peers, servers and the account service of 92c502a9, and new viewers and a new tracker.

## Runs

| Run | Seed | Commit | Faults | Exchanges | Lists | Audits of holdings | Share of time with offloading | Violations of a promise |
|---|---|---|---|---|---|---|---|---|
| `extended_audit` | 101 | 4cdf4635 | 6 | 73,638 | 13,873 | 4,219 | Not measured | 0 |
| Two shards, 8,000 lab viewers | 102 | 4cdf4635 | 7 | 44,817 | 7,939 | 2,727 | 61% | 0 |
| Rolling upgrade from 92c502a9, with 4,000 lab viewers of that release | 103 | 9218cc28 | 6, and 3 upgrades | 50,730 | 8,789 | 2,497 | 47% | 0 |
| The lab alone, 16,000 viewers with a crowd | 104 | 9fb1369c | 33 events | 1,052,837 | 177,625 | 7,608 | Some | 0 |
| `extended_audit`, with pauses and a full disk | 105 | 9fb1369c | 8 | 103,177 | 10,578 | 5,093 | Not measured | 0 |
| Real bytes, 408 pieces | 106 | 9fb1369c | 7 | | | | | 0 |
| Relays; six, then eight shards on two ports; JVMs that count eight processors | 107 | ce79db5c | 6 | 61,823 | 7,607 | 3,146 | 20% | 0 |
| Two shards, 1,500 lab viewers | 108 | 412dca74 | 7 | 33,367 | 6,119 | 1,568 | 45% | 0 |
| The lab alone, 9,000 viewers with a crowd | 109 | 412dca74 | 30 events | 464,456 | 61,196 | 1,974 | Some | 0 |

Where both kinds of client ran, the counts are the audit's. The faults were kills, pauses of one or all trackers, partitions, power loss on all, and empty, old, full and corrupt disks, beside splits, added shards and replaced trackers.
The upgrade had a power loss and a split while the releases were mixed. No listed source had been silent for over 14.9 s. With real bytes, 7 transfers were rejected for their hash, and the longest read took 5.3 s.

Nine system tests of hints, wakes, relays, idle servers and random loss also passed. Eight of them ran on 9fb1369c.

## Finds

**The extended audit failed on correct trackers**, with 146 `interval` violations in one run. It still expected at most 10 s for every offer. Its limits are now those of [the protocol](../docs/protocol.md#hints):
13 s for a leased link with cached titles, 20 s for a peer with a load and no lease, and those of a viewer without an offer if it cannot upload. Every other case keeps its limit, and `extended_mutations:relays` still makes the check fire.

Results that say nothing about the product:

- Beside the audit's clients, the lab reported 34 to 104 `slots` and as many `silence` violations. Every example named one of the audit's peers, which the lab does not know, and which can relay for any title. Alone, the lab reported none.
- `core/false_retries_cause_false_overload` failed its setup four times, because its generator fell 30 s behind. That looked like a loop in the new retries. Side by side, 92c502a9 failed alike, and both generators waited for a processor three quarters of the time. The test has no result.
- Both runs of the lab alone were void, since their generators lagged by 5 to 6 s at p99. Only their violations count.

## Review of the changed tests

38 existing files of tests changed, one of them for this audit. None was deleted, and no existing scenario changed.

### Weaker, or with another limit, timing or workload

| Test | Change | Judgement |
|---|---|---|
| `AdmissionControllerTest.saturatedProcessorRefusesOnlyJoinsAndAuditsWithRetryTime` | 90 s of saturation, was 20 s | Weaker. A saturated shard now admits its usual joins for up to a minute, which new cases assert |
| `PacerTest.saturationPacesForAWholeRoundAtOnce`, renamed, and `roundOfASaturationFollowsTheGivenIntervals` | The same bounds after 8 and 9 s, was at once | Weaker: the first pace is capped at 12 s |
| `PacerTest.roundShrinksWhenTheFirstEstimateOfTheCapacityWasTooLow` | A first pace above 11.9 s, was 15 s | Weaker. That pace is now the cap, so the case hardly shows a shrinking round |
| `SparseScheduleTest.lostHeartbeatReachesTheLeaderThroughItsSuccessorWithinASecond`, renamed | 1.8 s, was 0.3 s | Weaker, with the longer timeouts |
| `TrackerClientTest.lossUnderLiveLeaderSparesFollowersTheNextRetransmission` | Waits for two datagrams, was 500 ms | Weaker: no bound on the time remains, and the helper `runUntilSentCount` has no timeout |
| `ShardHintTest.viewerWithoutTheCapabilityOrOverHttpsPollsAndGetsNoHint` | 13 s over HTTPS, was at most 4.75 s | A new limit, asserted from both sides |
| `LoadPlacementTest.crowdOfJoinsMovesNothing`, renamed | Joins of 25% on one node, was 10% on all | Another workload. The former one now moves shards, on purpose |
| `LoadPlacementTest.nodeTakesNoLoadForAMinuteAfterItsCrowd`, renamed | The crowd also saturates the node | Narrower |
| `LoadPlacementTest.swapWaitsUntilLongAfterAnOverload` | 2,500 exchanges a second, was 20,000 | Narrower. A new case asserts that busy shards are never swapped |
| `MetadataDurabilityTest`, the first tracker's failed disk | Waits for four files, and asserts two at once; was four at once | Weaker: a ready status no longer has to imply that vanished files are back. The failure was not reproduced before the change |
| `RecoveryTest.returningVoterIsElectedIfOnlyItsLogStillAddsIt` | Starts node 3 first | Narrower. The other order may drop an uncommitted change, which is allowed |

`web/test/access.test.js` now deletes its title in the setup, and waits for the followers. Its assertions are the same, but it no longer opens a title just after the deletion.

### As strict as before

- **New exact values of a changed mechanism:** `BatchIntervalTest` (40 ms, was 36), `HeldExchangesTest` (50 proposals, was 55), three cases of `TrackerClientTest`, and the third datagram's target in `SparseScheduleTest`.
- **Another setup with the same assertions:** two more cases of `LoadPlacementTest` have joins on one node only, `ShardBalancerTest` reports 16 titles as shards now do, `SparseScheduleTest` loses a datagram instead of delaying it,
  and `PartialStatusTest` waits for its precondition. The agent's `PromiseChecker` recognizes a retransmission by its sequence.
- **Stricter:** `ServerAgentTest` has 50 seeds instead of one, `ShardTableTest` a second case, and `CachedKeysTest` and `TraversalTest` also run with offloading. Three expected failures are now ordinary tests.
- The other files only gained cases, or follow a changed signature.

One of those three, `OverloadTest.successorWithLateCommitsExpiresNoSource`, passes with its own seed, but the changes' authors saw it fail with 1 of 10 and 2 of 8 seeds. It does not show that K27 is fixed, and any change of timing can fail it.

### The lab

No code of the checker, the gate or the report changed. The new throttle, packet queue and unmeasured send loss are off by default. The simulated planner and join limiter follow the product's. The check of clocks voids more runs.

Three changes loosen a measurement all the same:

| Change | Effect |
|---|---|
| With `devices`, the lab gives its trackers 28 kB of heap for each viewer, was 8 kB | Compare runs of `homes` in `cluster` mode only at the same `-Xmx` |
| `DEFERRED` replaces `NO_SOURCE` while a server with the title is unheard | `refusals_beside_idle_server` and the audit's `live_source` judge only `NO_SOURCE`. In two histories, 16,263 deferred joins and repairs were relabelled as that, and no check failed |
| A refresh is deferred while its source is between two listings | The gate's `refused_share` leaves it out if the viewer has a usable lease. `expired_peer_share`, in turn, now counts peers that are unlisted by design |

## Not tried

- Offloading at real rates, with a full inbox or sender queue, and a rotation of keys during it.
- Browsers, `placement_audit`, and the tests of `system-tests/load`.
- After each of three outages of all shards, trackers with 400 viewers paced them, once by 26 s. They shared four cores, and the audit's clients retry more than the protocol allows. 92c502a9 was not compared.
- A lasting rise of the servers' latency alone, which a tracker might take for a queue in front of its socket.
- Two shards with different routing tables or maps, which might send a peer's cached title back and forth without storing it.
