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
