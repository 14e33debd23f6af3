# Restoring loosened checks

**Problem.** [The audit of the work on speed](audit-speed-work.md) and [that of 0.4.0](final-audit.md) named checks that had become weaker, and some changes of tests had no review. A model that wrote none of them went through both lists.

**Rule.** The former check was put back. If the product missed it, it became an expected failure. Where a newer test requires the opposite for the same input, both can never pass, so the former one was replaced by exact bounds on the new behavior.

## Loosened during the work on speed

| Check | Verdict | Reason |
|---|---|---|
| `AdmissionControllerTest`, refusals after 20 s | Replaced | A brief saturation must admit the usual joins. The 20 s and all assertions are back, after one second's load of joins has used up the reserve |
| `PacerTest`, a whole round at once (two cases) | Replaced | No first sample tells a slow second from a lasting overload. A round below the cap must be paced at once, and a longer one must get the cap at once |
| `PacerTest`, a shrinking round | Replaced | A second case halves a round that is below the cap |
| `SparseScheduleTest`, a lost heartbeat in 0.3 s | **Expected failure** | [slow-retransmission](bugs/slow-retransmission.md) |
| `TrackerClientTest`, a retransmission in 500 ms | Restored | It must come within 499 ms. `runUntilSentCount` has a timeout |
| `ShardHintTest`, 4.75 s over HTTPS | Replaced | The protocol states 13 s. The former bound applies to such a viewer whose source is about to end |
| `LoadPlacementTest`, a crowd moves nothing | Replaced | `StarvedNodeTest` requires those moves. The former workload must move only the slow node's two shards and overload no target, and a crowd that saturates every node must move nothing |
| `LoadPlacementTest`, no load for a minute after a crowd | Left | That wait kept shards on [starved trackers](starved-trackers.md), and `StarvedNodeTest` requires its absence |
| `LoadPlacementTest`, a swap after an overload | Restored | Busy shards are also checked after an overload, for a minute beyond the former wait |
| `MetadataDurabilityTest`, four files once ready | Restored, with a fix | Between full scans, a tracker looked only at new titles, so it was ready with a replaced, empty directory. It now checks that one file of the last full scan still exists. The former failure depended on timing, and was not reproduced. A single vanished file still waits for the scan, up to 60 s |
| `RecoveryTest`, the order of starts | Restored | Both orders run. The former may drop an uncommitted change, so it repeats that, and requires every value on all three nodes |
| The lab's `refusals_beside_idle_server` | Restored | It counts deferred joins and repairs. Those also count as refusals while a lease is usable |
| The gate's `refused_share` | Restored | It counts deferred refreshes, except during a fault and for 30 s after it. It is stricter than before for moves for load. In `sim` with 6,000 viewers, `homes` defers 0.07% of its requests, against a limit of 0.1%, and `steady` none. The runs with 2M viewers [would miss it](homes-at-full-size.md#after-the-fixes-that-followed) |
| The audits' `live_source` and `free_server` | Restored | They judge deferred joins and repairs. `audit_mutations` detects such a reply, and two real histories had none |

## Loosened earlier

| Check | Verdict | Reason |
|---|---|---|
| `cases/packet-limit`, 1.5 times the normal rate | **Expected failure**, in `sim` | [outage-retry-rate](bugs/outage-retry-rate.md) |
| `cases/disk_smaller_than_cache` | Restored | Its short reads no longer stored pieces. It reads whole ones, requires that they fill the disk, and judges every read |
| `ClientFaultTest` | Restored | The first seed must meet all three limits alone again, beside the three together. It has 0 to 8 direct pieces against 10, and runs without a fault have up to 6, so a change of timing can fail it |
| `LeaderPlacementTest`, cold trackers | **Expected failure** | They pace nobody, and expire 34 peers (K27) |
| `LeaderPlacementTest`, a planned transfer | Restored | No list had this one: its 0.5% had become 1% of a wider sum. Both limits apply |
| `OverloadTest`, polling viewers | Restored | Five more cases run them. One is an **expected failure**: a successor with late commits expires 16 polling sources (K27) |
| `OverloadTest`, the limit behind a packet limit | Restored for polling viewers | They have at most 0.014% in four seeds, against 1%. With hints it is 0.6 to 3.0%, so that expected failure does need its four seeds. The longer windows apply only to hints |
| `BusyMoveTest`, a saturated thread | Restored | It passes, since a move is urgent from 90% again |
| `pairTabs` | Narrowed, with an **expected failure** | The cause is [slow-handshake](bugs/slow-handshake.md). A pairing is repeated only if no transfer from the peer ended, and the first only if a list named it. Without any repetition, a busy machine would fail the tests. Firefox keeps its private address, so mDNS stays untested |
| The reuse of a title's id | **Expected failure** again | `rollbackThatLostMoreIdsThanTheGapReusesNone`. The reuse causes reused-id-holdings and pass-reuse |
| A falling map version; revocations that no follower had | Already restored | K8 and uncopied-write have expected failures, so the audit's excuse hides nothing |
| `DivergenceModelTest` | Already restored | Its oracle excuses only a write that changed nothing, or whose title is deleted |
| Either refusal for a pass for other content | Accepted | Both refuse the viewer, and the check `undo` rejects `TITLE_WITHDRAWN` for a title that is not withdrawn |
| Skipped relays of the background | Accepted | The checker has no record of them. No test of the suite uses a background |
| Six return times | Accepted | The protocol gives six. K26's expected failure counts every need without a reply |

## A check that failed now and then

`extended_audit` failed `availability` with a gap of 28.7 s during a tolerated fault. Only 2.2 s of it lay in that fault, and the rest in the following kill of all trackers. The audit of 0.4.0 had the same.
A gap now ends where a fault that takes the quorum begins. That history then passes, and still fails if a shard's replies of the 11.6 s before the kill are removed.
Another run failed `recovery`, and a setup timed out, on cores where running trackers were silent for 8 s. Neither was examined further.

## Reviews

| Change | Verdict |
|---|---|
| `browsers.test.js`, `player.js` | As strict. Code moved to the testbed, and one case is new |
| `AdminClientTest`, `DrainCompletionTest`, `IdentityProvider` | As strict, with more cases and faults |
| `CatalogueLimitTest`, `OriginLayoutTest` | New and sound. The generated layouts may be refused only for a stated cause, and over a quarter must play |
| `ReleasedFollowers` | Accepted. It renames the companion files too, but no longer fails by itself if a stored file is missing |
| The removal of `AbsoluteReferencesTest` | As strict. `PlaylistRewriterTest` has all ten rows |
| `builds.py`, `suite.py` | They only build a second release |
| `HolderIndexTest` | As strict. The distance of 512 holders is 256 groups of two, and the property now also sees duplicates |
| `MockTracker` | It only gained origins |
| The replication benchmark | Its check for lost entries now uses the highest count of all nodes. Its CPU figure leaves out the compiler, and says so |
| `login_outage_and_revocation` | As strict. The provider uses HTTPS |
| The protocol clients' ids | Accepted. They stand for separate users, and the former ids were devices of one |

## Open bugs that had no expected failure

stored-query, deleted-title-bypass, partial-outage, [starved-survivor](bugs/starved-survivor.md) and [queued-overload](bugs/queued-overload.md) have one now.
Limits of size, speed or cost that only benchmarks show still have none, nor do control-1, open-6, W9, old SDKs, or a blocked port in a cluster of one shard.

## Not examined

The system tests of overload with thin margins, those that were given more cores, setups that fail on busy cores, the tests that need `CAP_SYS_NICE`, the lost coverage that [an earlier review](replaced-checks-review.md) left, and the ported tests that never ran against their bug. They need idle cores.

Another model reviewed the change to `availability`, by reading. It accepts it: without a quorum no answer is promised, and the part of a gap before that loss is still charged to the earlier fault.
