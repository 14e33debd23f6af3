# An audit of the login, the rollout and the changes since 9fb4fcece

By a model that wrote none of that code. All runs used real processes, on a machine that other work kept busy. The browser and its gateway are not covered.

## Findings

| Finding | Outcome |
|---|---|
| A new account service granted a revoked subject for up to 5 s | [Fixed](bugs/first-revocation-poll.md) |
| `launch.md` promised a revocation to any process that reaches a tracker, also one that is cut off | The text is corrected. Unlike `withdraw-title`, `subject revoke` does not name such processes |
| The protocol clients' consecutive ids from 7 × 2^60 had become the devices of one subject, so two of them banned nobody | They start at 3 × 2^60. An operator's own account service can have the same problem, so the upgrade steps name it |
| `live_source` fired once in a starved run. After 13 s without a leader, a server's echo was 13.3 s old at its acknowledgement and 15.4 s at the refusal | The tracker was right, and the check assumes that a fresh echo lasts 2 s more. The check is unchanged |
| `cluster init --from` said that nothing was changed after a slow restore that had succeeded. Seen once | [Open](bugs/slow-founding.md) |

No confirmed write was lost.

## Promises

| Promise | Checked by |
|---|---|
| Verified pieces, and a source while a server is reachable | `playback_audit` |
| Slots, map versions, durable reports, silence, explicit refusals, bans, levers, durable admin writes | `extended_audit` and its variants |
| A revocation binds within 60 s, spares other subjects, and survives faults, a restore and a rollback | `access/revocation_audit`, `revoked_player_resumes_after_undo`, `new_follower_grants_revoked_subject` |
| Entitlements, invalid tokens, rotation of the provider's keys, its outage | `access/login_over_https` |
| Peer traffic stops within 20 s and resumes, without a stall, with servers, an origin or earlier viewers | `access/peers_switch_stops_traffic` |
| The upgrade from dc6fd203, and the switch to a login | `access/upgrade_then_login`, `restore/upgrade_*` |
| A fork is saved and reported after any number of terms | `restore/fork_after_many_terms` |
| A query in a playlist never changes the bytes that play | `origins/queries_in_playlists` |
| Withdrawals and their confirmations | `divergence/` |

Not covered: rollouts between 0 and 100% and `--isp` with real viewers; ES256; `new_peer_ids_per_hour`; revocations across a key rotation or `node recover`; the race between a follower's first poll and a withdrawal, which has only its unit test;
overload at three times the capacity; the three required failure scenarios at scale; the quality of the ranking.

## Runs before the freeze

One run each, on three cores unless stated.

| Commit | Test | Result |
|---|---|---|
| c764ea9a3 | `playback_audit` | Passed |
| | `extended_audit` | Failed: 97 `ban` from the clients' ids; 2 `availability` and 1 `live_source` while my other tests shared its cores, with up to 23% steal |
| | `new_follower_grants_revoked_subject` | Failed in 3 of 3 rounds |
| | `revoked_player_resumes_after_undo` | Passed |
| fefefd58d with the fix | `new_follower_grants_revoked_subject`, `login_over_https`, `queries_in_playlists`, `upgrade_then_login`, both `fork_after_many_terms` | Passed |
| | `revocation_audit` | Passed: 21 revocations, 6,831 answers. The last grant came 19 s after a revocation |
| | `revocation_audit:losses` | Passed: 26 revocations, 6,540 answers, 41 s |
| | `peers_switch_stops_traffic`, three variants | Passed. The nine switches took 2.6 to 14.0 s; the leader was killed after three and paused after three |
| 866bf0e1b | `extended_audit`, `:damaged_disks`, `:relays` | Passed |
| | `extended_audit`, while a spare device of each tracker dropped up to 8,000 packets a second for 12 s in 20, to engage the [send throttle](send-throttle.md) | Passed. No metric shows whether replies were held. The script is not kept |
| | `revoked_player_resumes_after_undo` | Passed: 403 after at most 22 s, and playback at most 13 s after an undo |
| | `login_outage_and_revocation`, `one_accuser_delists_peer`, `leader_change_forgets_corruption_report`, `hint_replaces_polling`, `list_names_unreachable_nat_peer` | Passed |
| | `urgent_request_gets_dead_server` | Its setup failed at a load average of 90: a first list lacked the server, which had taken 29 s to start. A second run passed |
| d40740a29 | All 14 of `control/`, and three upgrades in `restore/` | Passed, on 17 cores |

## Runs on the frozen commit

4e74f7c4b, on 17 cores, beside another suite. Of 79 tests, 77 passed at the first attempt.

| Tests | Result |
|---|---|
| `audit`, `extended_audit`, `:damaged_disks`, `:relays`, `playback_audit` | No violation |
| `extended_mutations` | Every check fired |
| `check_wire` | Its setup failed, because my copy of the build had no `docs/`. It passed with them |
| All of `control/` and `divergence/`; `upgrade_then_login`, `add_hashes_after_upgrade` | Passed |
| All of `restore/`, with the upgrades from dc6fd203 | One failed: `publish_before_restore_blocks_restore`, from [slow-founding](bugs/slow-founding.md). It passed on four cores in place of one |

I did not run `audit_mutations`, `audit:rolled_back_disks`, `extended_mutations:relays`, the rest of `access/`, or the other areas on this commit.

## Review of changed checks

| Check | As strict as before? |
|---|---|
| `LeaderPlacementTest` (d0c841e52) | Stricter for warm trackers. **Weaker for cold ones:** it now passes if live peers expire and no reply is paced |
| `SourceLifecycleTest` (d5e8671ef) | **Weaker:** the excess viewer has 35 s to move, not 25 s. The promise is 47 s |
| `OverloadTest`, dc6fd203 to 9fb4fcece | **Weaker in three ways.** The limit on postponed exchanges behind a packet limit became the expected failure `limit-probe`. Viewers with hints get windows 2.5 times as long. Tests without a parameter no longer run polling viewers. Stricter in two expected failures that now pass, and in new cases |
| `OverloadTest` (67e9a8282) | The same condition ends the expected failure. It no longer shows which kind of viewer fails |
| `SourceRatesTest`, dc6fd203 to 9fb4fcece | **Weaker:** it was new, and two edits left out the sessions that end within 5 s and then 31 s |
| Its successor `SourceConditionsTest` | Stricter on those sessions and on times. It no longer checks that viewers without slots have no rate |
| `DataPlaneTest`, dc6fd203 to 9fb4fcece | Yes. Fifty viewers send the fifty joins, and the assertions are the same |
| `WindowDelayTest` (42ed73d91) | The same assertions, but only on a server with 4 slots, since an idle one now gives whole slots |
| `ViewingReportTest` (fd1531fad), new | Exact, but on one shard, and it lost no acknowledgement before its change of leader. That case is now the expected failure [repeated-report](bugs/repeated-report.md) |
| `BrokenSystemTest` | Slightly weaker: its minimum of 1,000 now includes the pieces that were emulated |
| `ShardWindowTest` | Yes: an exact lead of 16 s in place of 6 s, as the design changed |
| `SendThrottleTest`, `ProtocolViewerTest`, `OriginTitleTest`, `ViewerRecorder`, `KnownReachability`, `ShardReachabilityTest`, `AdmissionControllerTest`, `MonitoringTest`, `OpenApiTest` | Yes, or stricter |
| `ShardRankingTest`, `RecentKeysTest` | Tests were removed with their code |
| `slow_disks_and_dead_tracker` | Unchanged, and still an expected failure under another id |
| The other changed tests up to 4e74f7c4b | Yes: signatures, renames, moved code, or a new default field |

I changed `login_outage_and_revocation` to use the shared identity provider, now over HTTPS, and the protocol clients' ids. Nobody else has reviewed those.
