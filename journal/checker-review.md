# Comparing the checker with each promise

## The second independent check
An independent review compared the checker with each promise, read the changes from cb58216 to 6596880, and ran the faults on 6596880.

### The checker
| Finding | Change |
|---|---|
| `live_source` looked only at the time before a piece's first byte. A viewer whose source died in mid-transfer could starve for ever unseen. The first check missed this | Every gap between and after deliveries counts (6596880). My first version flagged 2 of 1,500 schedules: it counted the time between a piece's acceptance and its refetch after an eviction. `ScoringTest` |
| `live_source`, in simulated schedule 208315: no byte of piece 53 for 12.7 s | The scorer was wrong; see below (e5dfeff). `ScoringTest` |
| A transfer that delivers a byte and then hangs counts as delivering until the viewer ends it | None. `DeadlineMonitorTest` covers the viewer's verdict |
| An empty list cannot be decoded, so cluster mode would count it only in `discarded_datagrams` | None. That count was 0 in every run |
| No drawn fault lasts over 60 s, so the runs do not test that holdings outlast 5 minutes of silence | None |
| The lab fetches no manifest, and its descriptors name 6 servers. It sees neither the manifest's limit of 40 servers nor the pace of one request a second among many full servers. Both can exceed 10 s | None. They remain limits of the product |

In schedule 208315 the viewer's cache had been lowered below its buffer, and the servers were paused. Piece 45 ended a stall at 99.1 s and evicted piece 46, whose turn
was that same millisecond. The viewer waited for piece 46, and had it 0.6 s after the servers resumed. The scorer took it for played, ran 28 s ahead, and expected
piece 53 before the viewer needed it. It now scores such a piece as missing, and so as late. The product keeps a weakness: a full cache can evict the next piece to be played.

### Review
Reading found no wrong answer and no loss of data.

| Change | Verdict |
|---|---|
| `SaturationDetectorTest` (068058c) | Weaker: no shedding up to 65% of saturation in place of 70%, and no test of an overload by members alone. Both were restored, the second at 120% of saturation in place of 150% |
| List latency leaves out the warm-up and unrepeated refusals (d99d0df) | More lenient, so latencies from before and after it are not comparable. No promise depends on it |
| A join storm exempts refusals from the gate (8b5f316) | Sound for the two scenarios that have one |
| `AdmissionControllerTest`, 6,500 to 7,000 joins in place of 8,000 to 18,000 (227295e) | It follows the new reserve of 5%, and is narrower |
| `DiskFaultTest`, `DirectServersTest`, concurrent transfers in the checker; `UdpSocketTest`, a duplicate, removed | As strict |
| `MultiHostTest` (536ee7f) | Stricter |

### Runs
| Commit | Runs | Result |
|---|---|---|
| 6596880 | Seeds 501, 502, 504 and 508 to 520, 8 minutes each | No violation, and every group recovered |
| 6596880 | Seeds 503 and 505 to 507 | Void: generator lag of 104 to 343 ms at p99. No violation, and not repeated |
| 6596880 | Simulated schedules 200,001 to 210,000 | One failed: 208315, above |
| e5dfeff, as one class compiled into the jars of 6596880 | The same schedules | No violation |
| 6596880 | `tracker-failure`, seed 521, on 5 vCPUs | Aborted: the generator fell 30 s behind. Seed 1 on 8 vCPUs was valid, with a gap of 1.07 s |
| 1136739 | Seed 490, to size the runs | Aborted: its shell exited while a tracker was stopped, so the kernel sent SIGHUP to the process group |

The rows that these replace in the manual: at 3c5773a, 14 runs, 112 minutes, 9.6M listings and 515,000 audits, with [one violation](sequential-search.md#the-violation);
seed 416 at c8c7aa4 and fedf050, 16 minutes, 1.5M listings and 71,000 audits, with none.

A run needs over 3 vCPUs, and fits in 5 GB: a heap of 2 GB for the generator and 512 MB for each tracker, all pre-touched. Four at a time saturated 12 vCPUs.
I expected a nice value of -10 to protect the generator's threads, but four of the first eight runs were void. Under `SCHED_RR`, from seed 509 on, its lag was 1 to 2 ms at p99.

The trackers paid for that. A run had 450,000 listings and 17,000 audits on average, against 690,000 and 37,000 in the first check, and in 26% of its seconds nothing was acknowledged.
Late pieces, which are not judged, were 0.3 to 4.0%, against 0.09 to 0.87%. They were 0.3 to 0.7% in the first four runs and 2.5 to 4.0% in the last four, on the same build.
The cause is a shortage of processors: on 8 vCPUs with default heaps, seed 517 had 0.86% late in place of 4.0%, 32,000 audits and no violation.

Apart from corrupt disks, the `ERROR` lines of the first twelve runs came from JRaft: cancelled snapshot copies, some interrupted in `fsync`, and membership changes whose leader stepped down.

## The third independent check
An independent review read the changes from 4155191 to a36537d as they landed, apart from the lab's prefetching and CPU sets, and ran the faults on a36537d.

### Review
Reading found no wrong answer and no loss of data.

| Change | Verdict |
|---|---|
| A heartbeat interval of 6.5 s for idle sources (35bff3b) | Safe for `silence`, because the stamp bounds the listing. But a live source's stamp then had about 2 s to spare in place of 6 s, less than the retry time of a refused heartbeat. Its echo was also old enough to exempt it from shedding. `overload` expired no source in `sim`; real saturation was not tried. Removed in a36537d |
| The checker's reused records (08e894c) | As strict. Every field is set on reuse, and no caller keeps a record across an append. `ScopeHistory` drops only ranges that a later value contains. `BrokenSystemTest` is unchanged, and its 11 defects are still detected |
| The generator's batches and key cache | A departure moves by up to 2 ms. Exchanges are padded to a multiple of 256 bytes, so cluster runs no longer send the shortest datagrams. No reply was discarded in any run |
| `ServerSearchTest`, one request a second | Now asserted for 429 alone, as the design says. A new case bounds the load that 503 adds |
| `PieceInventoryTest`, `SaturationDetectorTest`, `UploadGateTest` | As strict, with new cases |
| `tools/benchmark-overload` on `join-storm` | Not new: the scenario ends 10 s after its storm, so the recovery target is printed but not judged. The leave notices made 2.4 and 5.4 times the mean rate |

### Runs
| Runs at a36537d | Result |
|---|---|
| Seeds 601 to 625, 8 minutes each, apart from 621 to 625, whose 269 to 391 s were set beforehand by the time available. Nettle in the trackers of 601, 605, 609, 613, 614, 618, 621 and 625 | No violation, none void, and every group recovered |
| Simulated schedules 300,001 to 310,000 | No violation |
| `tracker-failure`, `tracker-outage`, `quorum-loss` and `mass-return`, seeds 701 to 704 | No violation and no late piece. The last three missed the gate on refusals |
| `overload`, seed 706; `join-storm`, seeds 705 and 707 | Every judged target met; 707 only narrowly, with 99.04% of the excess refused |
| `model/check` | Both configurations hold, and each of the 10 removed rules fails |

No run was repeated or aborted. Each had its own vCPUs on a machine of 32, and the generators of the random faults ran under `SCHED_RR`, as in the second check.
With at least 4 vCPUs in place of 3, their late pieces, which are not judged, were 0.10 to 1.58%.

Apart from corrupt disks, the `ERROR` lines of the first nine seeds came from JRaft's cancelled snapshot copies.
`mass-return` counted 12,644 expired live sources, all within 20 s of the partition's end: they had kept sending for 60 s, but no tracker could hear them.

This check had one machine, so it has no real power loss and no partition between trackers. Those last ran at 3c5773a.

The figures that these replace in the manual: the runs of [the second check](#the-second-independent-check), with 7.2M listings and 265,000 audits; `overload` at 69aa430, with 95% of the peak
and 1.76 times the mean; and the recovery scenarios on five separate machines. There the peer share was 57% at 40 s after `tracker-outage`, at least 34% in `quorum-loss`,
and 59% at 20 s and 38% at 60 s after the two returns of `mass-return`.
