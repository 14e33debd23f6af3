# An audit of hints, relays and the shared log

**Problem.** After ec80c67f the tracker got hints, flat tables, one serving thread, a new admission controller, one write-ahead log, a warm-up and relays. The clients of the
[fault audit](../system-tests/audit/README.md) declared no capability, so they met neither hints nor relays, and none of its faults damaged a file. An auditor who wrote none of the product extended it.

**Result.** No run found a violation by the product. The last runs were of 9bbc0362; no product code changed from there to b5bd3be1.

## What was added

| Addition | Why this way |
|---|---|
| 70% of viewers wait for hints, 10% poll in schema version 1, and 20% send version 0 | An upgrading cluster has all three in one shard |
| A relay's lease goes through a source's checks: slots, silence, lease limit, echo, ticket key, levers and bans | Relayed and direct leases share one count for each peer |
| Hints, long intervals, relays and title moves go only to viewers that declare them; a relay notice matches its lease | Other viewers would misread them |
| `extended_audit:relays`: one ISP, where most pairs cannot connect | With the usual mix, 1 to 2% of lists were relayed, too few to meet a failover |
| `extended_audit:damaged_disks`: after a power loss, one tracker's write-ahead files or segments are deleted, truncated, partly zeroed or have flipped bits | It includes the case in which the damaged tracker and a lagging one are a quorum, and a second power loss during the restart |

`extended_mutations:relays` alters a history, and all 14 new checks fire. The ban on a relay reuses the `ban` check, and has no mutation.
`audit:rolled_back_disks` on 9bbc0362 reported lost holdings, older maps, excess leases and lost admin writes, as it should.

## Runs

Trackers were real processes, on two to four cores of a busy machine. The audit's clients transfer no piece.

| Variant of `extended_audit` | Seed | Commit | Faults | Exchanges | Lists | Audits of holdings | Hints obeyed | Relayed | Violations |
|---|---|---|---|---|---|---|---|---|---|
| Before the additions | 101 | ea2e09ff | 7 | 103,057 | 18,185 | 5,695 | | | 1, by starvation |
| Mixed faults, with damaged disks | 102 | ea2e09ff | 9 | 102,196 | 10,800 | 3,865 | 278 | 161 | 0 |
| `relays` | 103 | ea2e09ff | 11 | 185,771 | 25,245 | 11,281 | 867 | 1,573 | 0 |
| `damaged_disks` | 105 | 14db03ce | 6 | 47,822 | 4,090 | 825 | 81 | 31 | 0 |
| With a lab scenario of 20,000 viewers, so that trackers warm up | 107 | 91a541fc | 6 | 49,134 | 8,801 | 2,346 | 556 | 111 | 25, the audit's own |
| 4 trackers; old, empty and full disks, changes of members | 108 | 91a541fc | 7 | 89,797 | 13,980 | 4,458 | 320 | 204 | 0 |
| `relays` | 109 | 99a87316 | 8 | 104,285 | 14,352 | 5,425 | 471 | 906 | 0 |
| Default | 202 | 9bbc0362 | 9 | 99,629 | 14,172 | 5,062 | 330 | 144 | 0 |
| `damaged_disks` | 203 | 9bbc0362 | 6 | 48,676 | 4,079 | 1,164 | 79 | 43 | 0 |
| `relays` | 204 | 9bbc0362 | 7 | 86,073 | 9,534 | 4,324 | 256 | 515 | 0 |

No list named a source or relay that had been silent for more than 14.9 s. On 9bbc0362, no shard with a quorum went more than 1.4 s without a list, and lists returned within 18 s of a power loss on all trackers.

- **Seed 101.** A shard gave no list for 11.5 s after it moved to a new tracker, which took 2.5 s to load 1,566 records. A second audit and a unit test shared its cores. The same fault cost 1.3 s and 0.7 s in seeds 107 and 108, which ran alone.
- **Seed 107.** The checker did not know 25 relays, which were the lab's viewers: a relay forwards any title. With a background, it now skips such relays, and the leak check of its own relays. The same history then has no violation.

| `playback_audit`, seed | Commit | Faults | Pieces | Late | Longest read | Rejected transfers | Violations |
|---|---|---|---|---|---|---|---|
| 104 | 14db03ce | 14 | 695 | 55 | 8.1 s | 17 | 0 |
| 201 | 9bbc0362 | 14 | 682 | 48 | 6.4 s | 11 | 0 |

## Promises

| Promise | Covered | Not covered |
|---|---|---|
| Hash | SDK viewers beside corrupt peers and damaged caches; bans | Bytes through a relay or from an origin; damaged trees |
| Slots | Both leases of a relayed path, in each cell, also when a later leader renews them (43 times); leaks | `relay_slot_count` as a limit; a real relay's uploads; clock drift |
| Maps | Versions by viewer, shard and push | A real viewer's restart; a restore |
| Reports, silence | Power loss on all trackers; empty, old, full and damaged disks; silences of up to 300 s | A torn write; a failing `fsync`; a forked replica |
| Live source | No empty or wrong list; explicit refusals; each piece within 14 s beside one intact server | Overload. The suite still has expected failures there (load-3, K26). The audit's clients count no tokens, and have two return times where a sparse link has six |
| Access | Invalid passes; withdrawals on trackers and SDK viewers within 60 s | Followers that are cut off; expiry; key rotation |

The live upgrade and real viewers of dc6fd203 were not audited.

## Review of changed checks

The auditor read the removed and changed lines of the tests, scenarios and checkers from ec80c67f to 79151ed3, apart from benchmarks.

| Less strict than before | Outcome |
|---|---|
| `CopyTest` counted only distinct pieces against a device's budget | Restored; it passes |
| `TestVectorsTest` no longer compared the encoders with independent bytes | Vectors of schema version 1 were added. `check_wire` failed on them until it computed them too; both match |
| `heartbeatsAskForRankingsAfterOutage` lost its viewer without slots | It has both cases |
| `OverloadTest`'s cases ran only viewers with hints | Late commits and the outage near the packet limit run both kinds. Other cases that had polling viewers still have only hints |
| `OverloadTest`'s limit on late replies behind a packet limit became an expected failure, for polling viewers too | Open as [limit-probe](bugs/limit-probe.md). It passed at ec80c67f, so it is a regression |
| `cpu_saturation_collapses_goodput` passed with a normal rate of 0 | That is now a setup failure |
| `OpenApiTest` exempts `Assignment.relay` and `keeps_file`; `DeliveryTest` ignores any `*.tree` file | Open, and minor |

Some limits follow the design. The gate allows absolute send rates during faults. `AnswerChecker` accepts six return times on a sparse link, but no longer while a shard answers nobody.
Two agent tests wait for an interval of hints, 22 and 25 s in place of 10 and 15. A redirected heartbeat is resent at once, and refusals start at a later commit delay.
The tests of the standby, the socket thread and the gateway's pacing went with their code. `CensusTest` and `ServingThreadTest` moved.
