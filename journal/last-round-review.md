# Review of the last round's changes to checks and documents

By a model that wrote none of the changes, from ec8b68cd to afe3f3ad. Later commits may have corrected what is listed.
Verdicts come from reading, except that each expected failure was run once.

## Changed checks

No fault test's limits, timing, workload or seed were eased.

| Check | Verdict |
|---|---|
| `PlaybackScorer` (K28) | Accepted. The rate is the lab's, not the product's; it is unchanged at a rate of 1, and stricter for fast clocks |
| `SourceChecker` | Stricter: two accusers across leaders, and silence for each shard. A generator's lag understates silence by that lag |
| `LeaseCounter`, `Uplink`, `RecoveryCheck`, `Gate`, `TrackerTimeline`, `benchmark-overload` | Stricter |
| `ClientFaultTest`, the client's `RandomFaultTest` | Stricter: assertions were only added |
| `PacketLimitEstimatorTest` | 30% is back. The replaced case asserted core-3; its successor allows 35 s for 5, a recorded cost |
| `ShardRankingTest` | The replaced case asserted K19. Its successor is stricter, but C19 is narrower |
| `DualStackTest` | Equivalent: one direct piece of four is the default's first piece |
| Replication's `TestCluster` | As strict: 7.2 timeouts are the former 5 and the new delay |
| `OpenApiTest` | One new field is exempt from being seen; no former one is |
| Other fixtures and tests | Only adapted to new signatures and files |
| The reproduction of restore-1 | As strict: `allow_stale` reads each tracker's copy, as the original did. It is not in the project; `TermOpeningTest` is |

## Verdicts on weakened checks

| Id | Verdict |
|---|---|
| W2, W4, W5, W6, W9 | True. W4's schedules were not run again under the stricter check |
| W3 | True, except that when the limit falls, an excess in other cells is seen only at their next grant |
| W8 | True, and open without an expected failure |
| W1, W7 | No file. The demo keeps its easier timing (K30). Of W7, only the estimator's test was restored |

## Documents

| Text | Verdict |
|---|---|
| A withdrawal binds "within an hour" | False if an account service and the title's servers are all cut off from the trackers: it has no limit (K22) |
| README, guarantee 6 | Holds only with the headers of `/v1/revision`, which it omits |
| Renewals after a turn to HTTPS | Not new, but an exception to C13: a peer that loses UDP at the same address is renewed over TCP until a transfer fails. No known issue says so |
| Accusers | Narrows C19: only a peer's last 64 former viewers count. No known issue says so |
| Equal `election_timeout_ms` | A new assumption of R1. Nothing enforces it, and changing the value by a rolling restart breaks it |
| Empty arrays in JSON patches | Narrows M5, and is misworded: an absent array or row counts as present and empty. No data is lost |
| Certificate renewal | A proper fix of a wrong procedure. No project test covers it, and the reproduction replaces one pair of three |
| `pieces.md` on a server's key | Outdated: it no longer follows from the credential |

## Contradictions between documents

| Ids | State |
|---|---|
| X4, X5, X15, X17, X18, X19, X22, X23, X24 | Settled |
| X1, X2, X3, X6, X7, X8, X9, X10, X11 | The documents agree, and still promise less than the requirements |
| X12 | `guarantees.md` has 60 s without a condition |
| X13 | `guarantees.md` omits the map version from the uses of wall clocks |
| X14, X21 | The changelog still says "survives a restore" and "in place of dropping or refusing" |
| X16 | `deployment.md` still says only "read the catalogue" |
| X20 | Settled in `openapi.yaml`; the README now promises more |

## Expected failures

| Ids | Verdict |
|---|---|
| K7, K20, K21, K24, K25, K26, K30, K34, delivery-2 | Assert the promise, failed for the bug's reason, and look deterministic |
| K12, K13, control-1 | The same, but a failed assertion in the setup would also count as the expected failure |
| K3 | Failed for the bug's reason, but looks once with a margin of 3 s, so it may pass under load |
| K31 | Fails with a rise of 50 points, not the bug's 4, so a fix might leave it failing |
| history-1, restore-3, K5, W8, W9 | Open without one |
| K8, K15, K18, K23, K27, K29, load-3 | Neither an expected failure nor a journal file yet. K7 and K26 lack the file |

## Second review

By another model that wrote none of the changes, up to 403aa9b6: checks from afe3f3ad, fixes from b1a40228, and documents from ec8b68cd.
Verdicts come from reading, except where a run is named. No expected failure was run.

### Changed checks

| Check | Verdict |
|---|---|
| `RestoreModelTest` | **Eased** in f8b8ae6b, from 3 rounds to 2, while it gained two kinds of loss and a stricter check. It passed with 3 at e3d12c6a (one run) |
| `MassReturnTest` | **Removed** in 60b7d053, since it failed by chance. Nothing replaces it |
| `ReturnedRecordsTest` | Narrower: a78c0b80 raised the epochs from 5 to 500,000, because the guard now ignores a lead of up to a day. Recorded in delivery-5 and history-8 |
| `ManifestFetcherTest` | f4eb9e03 raised a limit from 16 to 20 s. 149bdf2a restored it by changing the product |
| `ShardReachabilityTest`, `ShardAnswerTest` | Rightly inverted: the old assertions contradicted C13. core-10 records the cost |
| `VoteWindowTest`, the survey delay in `RecoveryTest`, `votes.pml` | Removed or changed with their mechanism. `VoteConfirmationTest` and the model have the same counterexample |
| `ServerOperationTest` | K21 is stricter. delivery-2 waits A2's 60 s in place of 6. K34 now measures real services, but passes if any interval of 2 s does |
| `RecoveryTest`'s other cases, `CatalogueFollowerTest`, `PacerTest` | Stricter |
| `OpenApiTest` | One new field, `served_id`, is exempt from being seen; no former one is |
| `MultiHostBytesTest` | Accepted. Its setup may take 120 s in place of 40; the run and the assertions are unchanged |
| W8's checker | Stricter. A transfer at 5% of the bitrate still counts as delivering |
| `TlsFilesTest` | Now alto-16's expected failure. It asserts that a certificate arrives, no longer which |
| Other fixtures and tests | Extended, or adapted to new signatures and setups |

The files W1 to W9 are true. W7 and W9 were corrected during the review.

`tools/check-forced-recovery` is as strict as the reproduction of restore-1, with the same faults and final condition. Only a count that it prints uses `allow_stale`, and it lacks the run without the trigger.
It passed at a37340d0 (one run). At ec8b68cd, two runs lost the write, and one failed in the setup, which needs a particular control leader.

### Documents

| Rows | Verdict |
|---|---|
| S5, S6, S13, S19, V21, M12, M15 | Accepted: stronger, more precise, or an explicit error for doubtful input |
| C13 | Now holds for renewals too |
| C17, A2 | Had been weakened to match the code. Both texts are restored, and late-shard and delivery-2 are open |
| A3, C16, C18, S14, V7, V16, V27 | The documents describe less than the row, mostly as the cost of a fix. The README's known issues now say so |
| X12, X13, X14, X16, X20, X21 | Settled |
| A replaced replica "counts in no quorum" | `replication.md` states no assumption, although titles-5 and the README list exceptions |
| An undo that a stale tracker missed | A viewer that never reached a current tracker, or a server's probe, still refuses the title (peers-1, peers-5). The README omits this |

### Fixes

| Id | Verdict |
|---|---|
| control-1 | **Fitted to its reproduction:** only titles merge, and ids differ only if all founders share a named zone, which is not the default. Its file and the README say so, and it stays open |
| delivery-2, K15 | Partial: they passed with one title and with the three known seeds. Both are open, with expected failures for the rest |
| The others | None was found to be fitted to a script. Several that are marked fixed have limits, which their files state |

### Expected failures

All 23 assert the promised result. Those of control-1 now use mocks, and assert a merge in place of showing the loss on processes. That of history-8 cannot pass without a new step.
K31, K5 and W9 are open without one. K18, W1 and W2 share those of load-3, K30 and K26.

## Third review

By a model that wrote none of the changes, from 4a97d165 to 2fb5570e. Verdicts come from reading; nothing was run.

### Changed checks

No fault test's limits, timing, workload or seed remain eased.

| Check | Verdict |
|---|---|
| `StoredDataTest`, `TitleLifecycleTest` | As strict: they expect K7's gap, or the id that was assigned, in place of 1 |
| `ControlBackupTest` | Stricter for two-losses, with both orders, but only for followers of this release. K7's rollback case was dropped, and is back in `ColdStartTest` |
| `RestoreModelTest` | The same seeds and rounds, and more cases. Its earlier followers had used a new rule until 05a5ceee. It assigns times at once, which trackers do within 100 ms |
| `WithdrawalFallbackTest` | **Eased** to a clean stop in place of a crash, and restored in 05a5ceee. delivery-2 keeps its 4,001 titles and 60 s |
| `accountServicesShareAShardsJoinRate` | **Eased** in c97a3b01, where a rising rate could hide the bug. It now requires a steady rate, with the same bounds |
| `FaultScheduleTest`, `PacerTest` | K15's seeds and limits are unchanged. They pass narrowly, and the check does not count the new delay of idle peers. The remaining cause is an expected failure |
| `ViewerAccessTest` | Accepted: one case's old input equalled audit-1's, with the opposite result. A new case covers the order of exchange and withdrawal |
| `SecondFoundingTest` | An expected failure and the repeated merge were **removed** in 6aa7b662; both are back. The other refusals rightly became merges |
| `IsolationTest`, `ShardRankingTest`, `DiskProbeTest`, `MembershipFaultTest`, `ControlFailureTest` | As strict or stricter |
| `CloseFollowerTest` | K30's case keeps its timing and limit, and a harder one is the expected failure |
| `transferBesideSlowDisksTakesOneElection`, `replacedTitleOutlastsASuccessorWhoseOnlyServerHasDied` | New, and may be intermittent: both rely on short margins of real time |

### Documents

| Text | Verdict |
|---|---|
| A directory's entries (access-7, access-11) | Had been corrected to match a silent omission. That is now the open bug second-format |
| Files stay 7 days after a returned deletion | Narrows S11. Accepted as a cost: delivery stops, the operator may remove them, and the README says so |
| K31 under "Limits" | Accepted, since the gate is a cost target. That `peak` at 2M now finishes rests on a unit test |
| A late shard moves "if one is healthy" | Narrows C17, and the README says so |
| Wall clocks order two foundings' writes | Narrows C24. A later patch also discards the other founding's push, which the README does not list as a loss |

### Fixes

None was found to be fitted to a script. Title ids still start at 0 without zones, partly because scripts expect that; K7 and control-1 stay open.

| Ids | Verdict |
|---|---|
| moves-2 | Marked fixed, but the map version still falls during a merge, against M1. No expected failure shows it |
| merge-3 | A registration during a merge can now replace a title without `--replace` |
| playback-7, records-2, two-losses, quorum-5 | Partial, as the README says |
| merge-4, records-4 | No project test fails without the fix. Parts of titles-5, access-1, records-8 and playback-7 lack one too |

### Open bugs

All 28 have a README row. K5 and W9 have no expected failure, and K18, W1 and W2 share others'. That of K22 omits the server's half.
That of local-subnets contradicts K20's test, and that of paths-1 failed for a reason that was not traced; its author then found it wrong, and removed it.

## Fourth review

By a reviewing model that wrote none of the changes, up to da2a0f44: checks from 2fb5570e, and documents from 9f44aeeb.
Verdicts come from reading, except where a run is named.

### Changed checks

No fault test's limits, timing, workload or seed changed.

| Check | Verdict |
|---|---|
| `PlaybackScorer`, `ServerRecorder` (K5) | **Eased** in ddb716f6: a host's lag of 1 s restarted the 10 s of `live_source`, also in a valid run. Since a1687d57 such a run is void, so valid runs are judged as before |
| `LeaseCounter`, `ClientRecorder` (K5) | Accepted. A lease ends earlier only while the lag falls, and never before it ends for its viewer. Stricter on a lagging host |
| `SourceChecker`, `PartitionRecorder`, `Generator` (K5) | Accepted. Only a stale list is dated back, to its earliest possible arrival, and only if the socket was not drained for 200 ms |
| `ClusterCrashTest`, `RouterPairTest` with `CpuPriority` | As strict: only the nice value changed |
| `MixedReleaseRestoreTest` | Stricter. The earlier case keeps its seed, writes and assertion |
| `TestReader` | Equivalent for its earlier callers |
| `SlowPathTest` | paths-2's case lost `@ExpectedFailure`, and passes unchanged. paths-1's wrong case was removed, and has a successor. Two new cases now read their result at 10 s, because the product waits for a slow start |
| `TitleSourceTest` | second-format's case lost `@ExpectedFailure`, and passes unchanged |
| `OverloadTest` | K27 keeps its events and assertion |
| Other fixtures and tests | Extended, or adapted to new signatures |

### Checks that earlier reviews did not name, from ec8b68cd

| Check | Verdict |
|---|---|
| `ReleasedDataTest` | As strict: its assertions moved into shared methods, and the digest is unchanged |
| `ListRecorder`, `Observation` | Stricter: accusers count across terms, and releases in real time. Stale lists are dated as above |
| `ViewerRecorder` | Stricter: a trickle no longer counts as delivery (W8). It also passes on K28's clock rate |
| `LeaseCounterTest` | Stricter: the lease must still count at 56,999 ms, in place of 51,999 |
| `PathTableTest` | Rightly inverted: the old case dialed an unproved local endpoint, which is K20. The loss is the open local-subnets |
| `PieceServerTest` | As strict for the key's derivation, whose input is now a seed |
| `CacheWriterTest` | The same assertions, and more cases. Its setup calls `preparePlayback` |
| `LocationCacheTest` | As strict: a new constructor argument |
| `MessageGenerator` | Stricter: it draws one more field of a reply, which shifts the later draws |
| `TestViewer`, `TcpProxy`, `ModelCluster`, `SingleTrackerRoles` | Equivalent: the new delays, faults and options apply only to tests that set them |

### Documents

| Text | Verdict |
|---|---|
| `setCacheBytes` | Had **weakened** V14 to match the code. The text is restored, and player-5 is open |
| Manifest downloads that count as idle | An exception to S16 that player-1's fix narrowed. It moved from `pieces.md` to the README's limits |
| A lagging host | Narrows L14 in void runs only |
| K7's row | Had lost its mark as a loss, which is back |
| The others | They weaken no row. I compared most with the code, and found no mismatch |

### Fixes

| Id | Verdict |
|---|---|
| restore-1 | The argument holds: the survivors cannot tell lost voters from cut-off ones, so a plain 200 would be control-7. At f526e822 the unchanged script exited with 2 at the count that it only prints; with `allow_stale` on that line alone, it passed (one run each) |
| second-format | Fixed only for the names `hls/` and `dash/`, in lower case. Accepted, since other directories cannot be told from leftovers, and the README says so |
| retained-1 | Its sequence is fixed. Its limits were still lost writes, and are now the open retained-4, which has a fix left to try |
| answers-3 | Fixed, but the fix breaks M1 at the upgrade. That is now the open splits-3 |
| trace-6 | Fixed for viewers that leave with notice after a term's first 15 s. The rest only moves shards, and the README lists it |
| W9 | Fixed for CPU contention, with `CAP_SYS_NICE`, on the evidence of one run for each test. The README lists the rest |
| paths-1 | Had been marked fixed although a run of its reproduction failed. It is open again |
| K5 | Accepted. The original examples are lost, so the causes are inferred from reproductions, which I did not repeat |

### Open bugs

All 27 have a README row. I ran each of the 27 expected failures once, and each failed. The new ones assert the promised result; that of paths-1 scripts the starvation, since the model shares a link equally.
K18, W1 and W2 still have none of their own, and share those of load-3, K30 and K26. The earlier remarks on those of K22, history-8 and local-subnets still apply.

## Fifth review

By a reviewing model that wrote none of the changes, up to b92cf7aa: checks from da2a0f44, and documents from 9f7b490e.
Verdicts come from reading, except where a run is named. I ran no reproduction.

### Changed checks

No scenario or checker changed, nor the limits, timing, workload or seed of a fault test on real trackers or in the lab.

| Check | Verdict |
|---|---|
| `slowServiceGetsNoRepetitionsFromANewClient` | **Eased** in 840e0b20, which dropped its second request. 5e39d417 restored that as a case with a longer attempt delay |
| `MultiAddressClientTest`'s two cases of repetitions | **Narrower:** they pool a connection first, since a first request is no longer repeated. Accepted: that is outage-3's trigger, and the README has the limit |
| `ReturnedRecordsTest` (reuse-4) | **Later:** the expected failure asserted a return at once, and its successor one at 300 s. Accepted: O4 names no time, and the README has the delay |
| `CacheWriterTest` (cache-3) | Rightly replaced: `ViewerCacheTest` asserts the prefetching through a real viewer. With the fix reverted, 3 of its 4 cases failed. It limits the cache by its setting, not by a full disk |
| `ReusedNameTest` (reuse-3) | Stricter: a viewer's read must fail, not only the trackers' answer. The other case keeps its assertions |
| `MixedReleaseRestoreTest` | Stricter. Its first case keeps its seed and writes, and retained-4's two pass unchanged. One new case fails, as retained-5 |
| `StaleDescriptorTest` (record-1) | Asserts the promise on a real tracker and servers. It lost only `@ExpectedFailure` |
| `SecondFoundingTest`, `LayoutMergerTest` (control-1) | Three refusals rightly became merges. The expected failure was only renamed, and now fails on the changed id |
| `FoundingIdCollisionTest` | Rightly changed: it had expected fork-1's wrong id |
| `ReusedIdsTest` | One assertion was tightened, and reverted with the attempt at reuse-2. One case now takes its backup before the reuse. Accepted, since a lost cluster cannot be backed up later |
| `SlowPathTest` (paths-1, K29) | paths-1's case passes unchanged, and a harder one is the expected failure. K29's is unchanged; its other open parts have no test |
| `OverloadTest` (K18, W2) | New, and each asserts its own promise. K18's shows expired servers in `sim`, not the collapse of real processes |
| Other fixtures and tests | Extended, or adapted to new signatures |

### Documents and fixes

No promise's text was weakened. These give less than their row, and the documents say so:

| Row | Limit |
|---|---|
| A2 | Without an account service, a viewer of a renumbered title's first id stops only with its pass (reuse-3). The probe of K22 can miss a withdrawal |
| S22 | After a restore at other URLs, account services need a restart (ops-2) |
| O4 | The fix of retained-4 caused one case of retained-5. That of twin-2 lets a second cluster with the same keys and `cluster_id` withdraw a title |

Several bugs that are marked fixed keep a limit, which their files and the README state, among them open-6, fork-3, twin-1, twin-2 and watch-3.
cheapest-source and idle-server-leases were reproduced; I accept that they break no promise.

### Open bugs

All 30 have a README row, and all but W1 an expected failure of their own; W1 shares K30's. No fixed bug has an expected failure, or a row among the open ones.
I ran those of K18, W2, K29, paths-1 and watch-2, and control-1's on mocks, once each at f9da80d5. Each failed for its bug's reason.
No fix was tried for K26, which has an argument with one gap, nor for watch-2, probe-5 and repeated-growth.
