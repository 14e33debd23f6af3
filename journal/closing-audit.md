# An audit after the fixes

At 703950fc, a model that wrote none of the code recorded clients and operators on real trackers, and checked the record. The faults were kills, pauses, partitions, power loss, old, empty, slow and full disks, replacements, shard growth and clock steps.

| Seed | Faults | Exchanges | Admin writes | Map pushes | Violations |
|---|---|---|---|---|---|
| 90941 | 14 | 187,533 | 830 | 123 | 0 |
| 90942 | 12 | 123,710 | 830 | 141 | 0 |

It covers B2 to B5, C1, C2, C4 to C11, C13, C14, A1 to A3, A7, A8 and O16 at the trackers, and parts of R2, O14, M1, A5, C16, C18, C19, C23, C24 and R13. Servers were rarely full. A separate check with real viewers found [audit-1](bugs/audit-1.md).

| Other runs | Commit | Result |
|---|---|---|
| 3,000 schedules of `fault-base` | 30e3c667 | Two failed: [paused-download](bugs/paused-download.md), [trickling-peer](bugs/trickling-peer.md) |
| 3,000 others | 703950fc | None failed |
| `flash-crowd`, `cost-change`, `mass-departure`, `peak` in `sim` at scale 0.1 | a37340d0 | No violation, gate met |
| `tracker-failure` on real trackers, 40,000 viewers | e3d12c6a | No violation, gate met |
| The 125 earlier reproductions, variants and cases, once | 703950fc | 123 pass. load-3 is open, and `tools/check-forced-recovery` replaces one of restore-1's. At e3d12c6a, maps-16's setup once got a 503 on overloaded cores |

## After the second group of fixes

The last product change is 9cd129e8. Another model that wrote none of the code audited it in the same way. With all disks rolled back, as a control, its checker reported violations.

| Seed | Faults | Exchanges | Admin operations | Violations |
|---|---|---|---|---|
| 130004 | A split, a crash during a change of members, a full disk, one-way cuts, a replacement, shard growth, a pause of all | 87,321 | 3,601 | 0 |
| 130806 | On five trackers: random cuts, transfers, fencing, slow disks, rapid restarts | 57,379 | 2,701 | 0 |
| 131207 | A kill, a pause, isolation, a transfer, an old disk, power loss, a replacement | 77,518 | 4,091 | 0 |

It covers B2 to B5, C1, C2, C4 to C11, C13, C14, A1 to A3, A7, A8, R2 and O16, and parts of C16, C18, C19, C23, C24, R1, R13, A5, M1, M2, M4 and O14. Playback (B1, C12, V1, V2) was checked at 8654fa6b, without proof that corrupt bytes reached a viewer. Overload, restores and upgrades were not audited. In seed 130806, two shards gave no list for 14.5 s during a cut of 13 s, which probably took their quorums.

| Other runs | Commit | Result |
|---|---|---|
| The 125 reproductions, variants and cases, once | 9cd129e8 | 122 pass. The others are load-3, the replaced script of restore-1, and `variable_bitrate_peak` |
| Those of lost writes three times, and those of maps-2 and maps-3 at least five times | 9cd129e8 | All pass, with `tools/check-forced-recovery` for the replaced one |
| 3,000 new schedules of `fault-base` | 9cd129e8 | None failed |
| `cost-change` and `peak`; `flash-crowd` and `mass-departure`, in `sim` at scale 0.1 | 9cd129e8; 2fb5570e | No violation, gate met |
| The packet limit with a kill; with a partition | 9cd129e8; 8d48f633 | Both pass. An earlier run with a kill was void, since its generator lagged |

**A lead.** `variable_bitrate_peak` stalled for 4.2 and 12.4 s in both runs that shared their cores with about ten other scripts. On cores of its own it passed 10 of 10 times, and 4a97d165 7 of 7. The older build was not run under the same load, and the cause was not traced.

**A lead that is no regression.** A registration through a tracker that has just restarted takes about 6 s. That is the hold of [K7](bugs/K7.md), which lets followers return ids to a disk that may be an old copy. In three restarts each, it took 6.4 to 6.5 s at 4a97d165 and 6.3 to 6.8 s at 82e3f9dc; with an empty disk, 2.1 to 2.4 s on both.
The test of K7's silent hosts, `ColdStartTest.silentHostsDoNotProveThatTheClusterHasKeptRunning`, fails without its fix.

## After the third group of fixes

The last product change is 385bd1da. Since 96448f1f, only the lock of a server's copy has changed; 76f6ca4e also had the removed attempt at [reuse-3](bugs/reuse-3.md).

| Run | Commit | Result |
|---|---|---|
| The 125 reproductions, variants and cases, once | 76f6ca4e for the catalogue and restores, else 96448f1f | 122 pass. The others are load-3, the replaced script of restore-1, and core-8's, whose setup got no first list with the server on overloaded cores. It passed when repeated |
| 3,000 new schedules of `fault-base` | 96448f1f | None failed |
| `flash-crowd` and `cost-change` in `sim` at scale 0.1 | 96448f1f | No violation, gate met |
| The packet limit with a partition | 76f6ca4e | Passes |
| Delivery cost of `homes-sample` and `mixed-bitrates` | 9f44aeeb | 23.7% and 96.7%; the documents have 24.1% and 96.6% for ec8b68cd |
| `peak` and `mass-departure` in `sim` at scale 0.1; the packet limit with a kill | 96448f1f; 76f6ca4e | All pass |
| Upgrades of trackers from both releases under writes; the demo on a fresh clone | 385bd1da | Pass |
| `variants` of two CSV tables, two maps, two cost patches, two playlists, an MPD and a credential | 9f7b490e | None of 241 is misread; each refusal names its cause |

A third model that wrote none of the code audited 385bd1da. Seeds 163001 to 163003 had 165,587 exchanges, 1,835 admin writes and no violation. It covers B1 to B5, C1, C2, C4 to C7, C9 to C14, A1, A7 and A8, and parts of others. Its playback run found [record-1](bugs/record-1.md).

## After the last group of fixes

The last product change is in b92cf7aa. A model that wrote none of the code audited that commit, with a checker that another had written and shown to fail on mutated histories.

| Seed | Faults | Exchanges | Admin writes | Result |
|---|---|---|---|---|
| 91921 | 13: kills, pauses, partitions, packet loss, power loss; corrupt, empty, frozen and full disks | 67,750 | 1,899 | No violation |
| 91922 | 11, on five trackers: clock steps, a replacement, a crash during a change of members, an old disk, a split, a cut from clients, restarts | 109,242 | 2,987 | **Failed on availability**, with no list for 13 and 33 s; nothing lost or wrong |
| 91922 | Four faults, with the two of those gaps | 52,219 | 2,480 | No violation; gaps of 0.5 s |

The failed run shared its four cores with other clusters, and the last did not. Starvation is the likely cause, but the whole schedule was not repeated.

It covers B2 to B5, C1, C2, C5 to C11, C13, C14, A1 to A3, A7, A8, O16, R2, M1, M2 and M4, C4 in one run, and parts of B1, C12, C16, C18, C19, C23, C24, R13, O1, O14, V2, V6 and S9.
In three runs with real viewers, all 1,226 reads were right beside damaged copies and caches. A withdrawal bound within 24.5 s while the account service was cut off and servers restarted. Corrupt bytes on the wire, overload, NAT and restores were not audited.

**A lead.** A tracker that received no clients' datagrams, but some HTTPS exchanges, kept its shard, and probes by datagram got no list for 56 s. Those exchanges may hide the isolation. There was no control run.

| Other runs | Commit | Result |
|---|---|---|
| The 124 reproductions, variants and cases | b92cf7aa | 122 pass. The others are load-3 and the replaced script of restore-1. maps-1's setup failed once on overloaded cores, and it passed on its own |
| Those of lost writes three times, and those of maps-2 and maps-3 five times | b92cf7aa | All pass. `tools/check-forced-recovery` passed three times; a fourth run found no suitable leader in its setup |
| The first testers' extended audit, seeds 194001 to 194003, with 200 viewers | b92cf7aa | No violation |
| Upgrades of a TLS cluster from both releases, with 574 and 704 acknowledged writes to both versions | b92cf7aa | Nothing lost |
| The demo on a fresh clone; `variants` of two playlists and an MPD | b92cf7aa | Passes; no misread |
| `slow-downlinks` in `sim` at scale 0.005 | b92cf7aa | No late piece. It misses the gate with 0.96% of lists refused, as before the latest changes to the viewer |
| `tracker-failure` on real trackers, 40,000 viewers | b92cf7aa | No violation or late piece, gate met, on 11 cores. On 8 shared with the trackers, the generator fell 30 s behind in the warm-up each time |
| 3,000 new schedules of `fault-base`; the packet limit with a partition and with a kill | 840e0b20 | None failed; both pass |
| `flash-crowd`, `cost-change`, `mass-departure` and `peak` in `sim` at scale 0.1 | 4d9865c2 | No violation, gate met |
| The whole runbook, followed literally by a new model on a TLS cluster with playing viewers | 9f7b490e | It worked as written but for [ops-1](bugs/ops-1.md) and [ops-2](bugs/ops-2.md). Alerts, IPv6 and expired credentials were not tried |
| `tracker-outage` in `sim` at scale 0.05 | About 0b730a2a | Gate met, with 1.46 times the send rate and a rise of 1.6 points. At scale 0.005, two of three seeds miss it with 2.1 |

No new tester has tried the fixes of twin-1 to twin-4 and pace-3. Those of the renumbering and of the withdrawal probe each caused regressions before they held, so expect more bugs there.
