# Tests that failed now and then

## Two tests
| Test | Finding | Change |
|---|---|---|
| `DiskFaultTest`, log case, failed once | By reading, not reproduced: a late or installed snapshot can leave one segment, whose damaged byte then lies in its last batch. The log rightly takes that for a torn write, and sets nothing aside | The node restarts without frequent snapshots, and two batches are on disk before the damage |
| `MultiHostTest`, `slot_factor` from 0.02 to 0.007 (9c7476a) | Not as strict, against the verdict above. Retried refusals count as transfers, and dilute the bound of a third on incomplete ones. With every message between hosts dropped, they were 28% at 0.02 and 21% at 0.007, so the test passed with both | The bound leaves refusals out. The share is then 16% normally and 59% with that defect, which now fails |

## Intermittent test failures
I looped every test class outside `replication` for 70 minutes, most of them with 2 to 6 test JVMs on two vCPUs, which is more contention than in CI.
Classes with real time or sockets ran 9 to 390 times each, and the others 9 to 66 times.

| Test | Failed before, after | Cause | Change |
|---|---|---|---|
| `HttpServiceTest`, stalled body | 7 of 11, 0 of 78 | The product. `IdleWatchdog` interrupts a thread before its deadline leaves the map. A thread that woke in between still saw the deadline, and threw the interrupt's exception instead of a timeout | The lookup takes the entry's lock (11941ab). `IdleWatchdogTest` holds the watchdog in that interval |
| `PieceServerTest`, idle connections | 27 of 90, 0 of 640, repeated in a warm JVM | The test. With two event loops, the first connection can be registered after dozens of others | That test uses one event loop, with the same assertions (945744d) |
| `ClusterCrashTest`, corrupt pieces after the kill of all | 1 of 5, 0 of 10 | The test. It requires one corrupt transfer as evidence, but bans have removed most corrupt peers by then. Twelve runs of its scenario had 0 to 7, two of them 0, and no violation | Four times the share of corrupt peers (d949eda): 8 to 34 in twelve runs. The seed, the timeline and the assertions are unchanged |
| `StoredDataTest` | 7 of 7, 0 of 15 | Not intermittent: bbe0501 changed the shard record format | The stored shard logs are regenerated (cb0112d). No release wrote the old format |

I first took the `StoredDataTest` failure for fixed, because I read an earlier regeneration's commit without its date.

Two tests still depend on how fast JVMs start. I raised none of their limits.

- `MultiHostBytesTest` sets its start time 40 s ahead. It failed 2 of 9 runs, in which the hosts needed 47 and 54 s beside other tests of real processes.
- `ClusterCrashTest` has 29 s from the restart of all trackers to its end. The first list came after 8 to 10 s with the two vCPUs to itself, and after up to 25 s beside
  a second run. The last phase then had fewer than its 150 audits in 1 of 12 runs with the old share (146), and 2 of 12 with the new (128, 144).
  Its other minimums held in all twelve with the new share: at least 69 saturating leases against 20, 229 lists against 100, 273 checked listings against 100, and 300 pieces from local peers against 200.

## The tests of the 0.5 fixes
`PartialStatusTest` failed once in CI, on an idle machine. I then read the new tests that use processes, sockets, clocks or browsers, and repeated them with two to four test JVMs on three vCPUs.
The quick ones that looked suspect ran 10 to 45 times each, the new classes with trackers 1 to 5 times, and the four new browser files 2 or 3 times.

| Test | Failed before, after | Cause | Change |
|---|---|---|---|
| `PartialStatusTest` | Once in CI, 0 of 6 | The product. A cached sample [counted a shard that had just moved](bugs/omitted-leases.md) | A change of the led shards invalidates the sample. The test also waits for one shard on each tracker, which it had assumed |
| `QuorumAgeTest` | 2 of 15, 0 of 73 | The product. The quorum's age [counted heartbeats that were never sent](bugs/deposed-confirmation.md) | The age comes from real responses. The test is unchanged |
| `RecoveryTest`, returning voter | 1 of 5, 0 of 32 | The test. Nodes 1 and 2 recovered before node 3 had started, and rightly dropped the uncommitted change that adds it | Node 3 starts first |
| `MetadataDurabilityTest`, failed disk | By reading, not reproduced | The test. A ready status covers the new title's files. Only a full scan finds that older files have vanished, and the next is due after 100 times the duration of the last | It asserts the new files at once, and waits for the others |
| `access.test.js`, undone and deleted titles | By reading, not reproduced | The test. Neither an undo nor a deletion waits for the followers | The setup ends with a withdrawal, whose confirmation covers both |

Reading found neither of the two failures that repetition found: I had passed `QuorumAgeTest` as safe.

- `TransportTest`'s largest message failed 1 of 5 runs beside browsers, with "nothing received for 4 s". The test takes about 4 s in a full run of all checks. My guess is that encrypting 16 MiB without the top-tier compiler blocks an event loop for that long under such load. I changed nothing.
- Two cases of `LeadershipTransferTest` had failed under heavy load. They passed 56 runs, so their cause is unknown.
