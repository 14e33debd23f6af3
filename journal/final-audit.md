# The audit of release 0.4.0

By a model that wrote no product code. All runs used real processes on one machine.

## New checks

They cover what [the previous audit](audit-login-and-rollout.md) and [the browsers' test](testing-browsers.md) had left out. None found a loss or a wrong answer.

| Test | What it records | First complete run |
|---|---|---|
| `audit/browser_audit` | The datagrams, segments and uploads of eight Chromium windows that seek, reload, freeze, close and lose their storage, under ten kinds of fault | 377 lists, 387 slot checks with the source full in 152, 991 holdings sequences, 270 audits, 913 segments. A source was listed at most 12.8 s after its last message, and the longest wait was 8.8 s. Seed 2 passed too |
| `access/revocation_audit:rotation` | Revocations across a key rotation, and a restore from before it | 21 revocations, 5,486 answers |
| `access/revocation_audit:recovery` | The same across `node remove`, and `node recover` from a tracker that was cut off for 40 s | 11 revocations, 4,439 answers |
| `access/rollout_keeps_cohorts` | The lists of 60 users with two devices, at 30 and 70%, with `--isp`, after a failover and a restore | Cohorts of 11 and 34 users, which never changed |
| `restore/concurrent_inits_found_one_cluster` | Two or three `cluster init` at once, beside a writer and a paused or restarted tracker | One founder in each of 8 rounds, and every answer was true |

In both revocation runs, one subject was still granted over 90 s after its revocation. That came just before the trackers' disks were destroyed, and no follower had confirmed it. `launch.md` promises nothing for such a revocation, and says that the command warns.

**Browsers' records.** The package's events show no acknowledgement, and its own counters would be no independent evidence. So the page copies its WebSocket's bytes, the test decrypts them with the cluster's key, and the audit's unchanged checks of leases, versions, holdings and silence read them.
A page resends whatever a tracker has lost, which would hide a loss. The test therefore also sends `AUDIT` under the credentials of frozen and closed pages; 45 came after 60 s of silence. Every run then alters its history in seven ways, and each must trigger its check.
Three earlier attempts failed in the test's own code: a group's name, an `AUDIT` without an echo, and an expiry notice.

## Runs before the freeze

First attempts, on five cores of a machine whose load average was 30 to 85.

| Commit | Tests | Result |
|---|---|---|
| f9c5b9fa8 | `restore/upgrade_loses_admin_writes`, `maps/restore_stops_following`, `cases/slow_viewers_back_off_source`, all 9 of `blocks` | Passed |
| | `swarm/third_slow_server_is_kept` | **Failed**, with 4.2 s. It was a regression: the viewer cancelled a comparison that had delivered 1.1 MB in 0.25 s, and returned to a slow server. With 77f6671a5 the read takes 2.2 s |
| | `origins/private_bucket_on_local_cluster` | **Failed**: exact bytes, but the control group was in an election at the end. Eight processes shared one core. It now has three, with the same assertions, and passed |
| 72a9ad3fa | `access/peers_switch_stops_traffic:previous` | Passed |
| a9accafcc | `extended_audit`, all 24 of `swarm` and `viewer` | Passed |
| 6e86fc299 | `extended_audit:damaged_disks`, all 14 of `control` | Passed |
| 4396a1c50 | 11 of `core`, `field` and `cases` | Passed |
| | `extended_audit:relays` | **Failed**: one `availability`. After `kill_all`, the trackers took 19 s to start and then paced their clients. Two probes got their first answer 0.5 s into the next fault, which the check then charged with the whole gap of 24.6 s. The check is unchanged |

## The frozen commit

All of `tools/test-system` ran once on 1a6050080, on 32 cores, in 27 minutes. The Java tests shared the machine for the first minutes.

| First attempt | Tests |
|---|---|
| Passed | 247 of 251, among them every audit, the TLS upgrade from dc6fd203 (0 of 125 reads failed, and the slowest took 0.3 s), `cases/packet-limit`, `core/check_scripted_promises`, and the three that had failed before the freeze |
| Failed as expected | `load/restart_at_half_load` and `:kill` (K27: 10 and 1 live sources expired); `load/cpu_saturation_collapses_goodput` (load-3) |
| **Passed unexpectedly** | `load/cpu_overload_collapses_within_promised_range` (load-3), so the suite exited with 1 |
| Failed, or setup failed | None |

That test had 1,273 timely acknowledgements a second against its limit of 1,223, but left 2.0% of the needs unanswered, and the promise is 1%. It now checks that too.
Its one further run failed as expected, with 6.5% and 814 a second. So load-3 is open, and its effect varies widely.

## Promises

| Promise | Checked by | Not covered |
|---|---|---|
| Hash | `playback_audit`, `browser_audit`, `blocks`, `origins` | Bytes through a real relay |
| Slots | Every lease in each cell, for protocol clients and browsers; peers' uploads | Clock drift; real servers' concurrent uploads; a browser with leases in several shards, which never occurred |
| Map versions | By viewer, shard and push; browsers' reloads; `restore` | A browser across a restore |
| Durable holdings | Sequences and `AUDIT` after kills, power losses and damaged disks | For browsers, power losses and damaged disks other than an erased one |
| Silence | Every listed peer, also frozen and closed pages | Real servers in `browser_audit` |
| A live source, and explicit refusals | Probes of each shard; players' waits; `load` at 1.5, 3 and 10 times the capacity, with 0.09, 0.65 and 5.25% unanswered | It is **missed** on trackers with under a tenth of a core (load-3). A full gateway |
| Admin writes | The audit's operator; `control`, `restore` and `divergence` for `init`, `init --from`, `node remove`, `node recover`, `import` and `discard` | `import` and `discard` beside the audit's load |
| Withdrawals, revocations, logins, rollouts | `access`, `catalogue`, `divergence` | ES256 and `new_peer_ids_per_hour`; partial rollouts with SDK viewers in place of protocol clients; withdrawals and logins in `browser_audit` |

The suite covers neither the brief's three failures at scale, nor the quality of the ranking. `browser_audit` has only Chromium and hls.js, on loopback, without NAT or TLS.

## Review of changed checks

| Check | Verdict |
|---|---|
| The wait in `ServerOperationTest` (4e74f7c4b) | Accepted. It is in the setup of an expected failure. Other tests of that class still require a first descriptor without a retry |
| `SourceLifecycleTest` | Restored, and stricter than before: from 15 s after the reduction, each viewer has only its final source |
| `OverloadTest` | Partly restored. Every test passes, or fails as expected, with polling viewers too, and three of them run both kinds again. The limit behind a packet limit stays the expected failure `limit-probe`. The longer windows of viewers with hints follow from their longer intervals |
| `LeaderPlacementTest` | Cannot be restored: cold trackers paced no reply, and expired 39 live peers. That is K27, which has its own expected failures |
| `BrokenSystemTest` | Needs no change. Protocol viewers now compute every piece, and the test still requires no real piece or transfer |
| `cases/packet-limit` | Accepted. It was 1.5 times a normal rate of 0.23, or 0.345 datagrams a viewer and second. It is now 0.34 until 30 s after the fault, and then 0.178. **Relative to today's normal rate it is looser**, and the product failed the old form at 2.41 times. A recorded run gives 0.84 of the limit; 20% more during the fault, or 40% more after it, would fail |
| `ClientFaultTest`, direct pieces (3f6772108) | **Weaker for one run:** the limit of 10 is on the mean of three seeds, and the first has 15. As strict against a lasting effect |
| `ClientFaultTest`, a fault's harm | Accepted: the same factors on the sum of three seeds. It tests the injector, and fails without a fault |
| `BusyMoveTest` (05374a9e0) | **Weaker by design:** a thread must lose its shard at once only if it is paced, not merely saturated |
| `LateReplyTest`, `FailureReportsTest`, `BatchIntervalTest` | They follow changes of design, and are as exact |
| `limit-probe`'s expected failure | It needs four seeds to pass now, so the bug stays open for longer |
| `AdmissionControllerTest`, `PacerTest`, `HeldExchangesTest` | They follow changes of design. One test was removed with its code |

I changed `SourceLifecycleTest`, `OverloadTest`, the cores of `private_bucket_on_local_cluster`, and `cpu_overload_collapses_within_promised_range`. All but the cores are stricter.
