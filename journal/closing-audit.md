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
