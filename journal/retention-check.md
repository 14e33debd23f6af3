# Checking that holdings outlast silence

## The fourth independent check
An independent review read every change to code and tests from dc1de23 to cb0112d, with JRaft's source beside those to replication, and ran the faults on cb0112d.

### Review
Reading found no wrong answer, loss of data or stall. One change gives up part of a promise.

| Change | Verdict |
|---|---|
| No shedding of members (3719959) | **Weaker.** The requirements ask for explicit refusals under overload, and the members' excess now gets no reply. The old test required refusals and a queue under 5,000 at 1.2 times the capacity; its replacement requires only goodput. The manual now states this as a miss |
| `AppliedPrefix` | Safe. It acknowledges only applied entries, which are committed, and JRaft still checks the term. A request without entries cannot advance the follower's commit index beyond its preceding index, here 0 |
| `ReplicatorWatchdog` | Safe. It acts under the replicator's lock, only with nothing in flight, and a probe commits nothing |
| `CompactedSegments` | Safe: JRaft begins no read below its first index. Segments are closed by the next append after 5 s, so a group that falls idle keeps its last compaction's open |
| `UninterruptedSnapshotStorage` | Safe. A cancelled download's session still ends at once. Cancelling during the metadata logs `Null buf to load`, with a code that is not taken for a disk failure |
| `RetentionEpoch` | Safe. A record's number is logged no later than the acknowledgement, and the leaders' intervals are disjoint |
| The bound on inherited leases | Safe. A leader renews only leases of sources that it has heard, and hearing one rewrites its number |
| `LeaseCounter` | As strict. The arrays grow before each addition |
| `PieceServerTest` (945744d) | The same assertions, but the order of eviction is now tested with one event loop only |
| `ClusterCrashTest` (d949eda) | As strict. The two runs without a corrupt transfer still had 1,021 and 1,202 pieces from peers in that phase, where about 3 in 1,000 are corrupt. Sixteen simulated seeds had 1 to 20. Its minimum of audits still has [no margin](intermittent-tests.md#intermittent-test-failures) |
| `StoredDataTest` (cb0112d) | The same assertions and map version, plus three epoch records. It no longer shows that record format 2 opens, because that format is refused |
| `ShardFixture`, `ShardLeaseTest` | One byte less is counted for each batch, against a bound of 200. The one new record is expected exactly |

### A gap in the faults
Apart from [a simulated variant](shard-state.md) by the change's author, no run was designed to end a retention epoch: the simulated schedules last 170 s, `long-silence` has its election at 35 s, and random faults leave few terms of 330 s.
I wrote `scenarios/epoch-silence.yaml`, and checked that it can fail, in `sim` at `--scale 0.001`.

| Build | `durability` | `slots` |
|---|---|---|
| Unchanged | 0 | 0 |
| Without `refreshRecordEpoch` | 780 | 85 |
| A record of the previous epoch counts as silent for the whole retention | 4,505 | 512 |

On real trackers, which had never crossed the end of an epoch, the logs of all eight shards show two complete epochs and a third of 50 s.

Its late pieces rose steadily from second 470 on, as in long runs of `process-faults`. That confirms the [earlier guess](faults.md#wrong-guesses) in part: with `clock_drift: 0`, the simulated run's last 30 s had 0 late pieces in place of 280.
The scorer was at fault ([K28](bugs/K28.md)).

### Runs
| Runs at cb0112d | Result |
|---|---|
| Seeds 801 to 829, 8 minutes each, apart from 824 to 829, whose 290 to 401 s were set beforehand by the time available. Nettle in the trackers of 802, 806, 809, 812, 815, 818, 819, 825 and 826 | No violation, none void, and every group recovered. Late pieces, which are not judged, were 0.14 to 2.5% |
| Simulated schedules 400,001 to 410,000, and 420,001 to 420,500 of 20 minutes | No violation |
| `tracker-failure`, `tracker-outage`, `quorum-loss` and `mass-return`, seeds 901 to 904 | No violation and no late piece. The last three missed the gate on refusals |
| `overload`, seed 906 | Every target met |
| `join-storm`, seed 905 | **Missed**: 98.85% of the excess was refused. Not repeated |
| `join-storm`, seed 907 | **Void**: the generator lagged 275 ms with ParallelGC. Repeated once with the same seed and the generator of the third check, it met every judged target |
| `turnover`, seed 908; `epoch-silence`, seed 909 | No violation. `epoch-silence` missed the gate, with paused viewers and servers, and three outages of all trackers |
| `model/check` | Both configurations hold, and each of the 10 removed rules fails |

Each run had its own vCPUs on a machine of 32, except that the idle trackers of `turnover` overlapped `epoch-silence` for 7 minutes. The generators of the random faults ran under `SCHED_RR`.
Before the freeze, a trial of the turnover script, with everything on two vCPUs, was aborted by generator lag.

None of the 159 tracker logs has a quarantine. A tracker whose writes fail cannot write its log either, so those injected faults leave none; in seed 828 another tracker logged one as `File too large`. Corrupt files were reported by at most one tracker of a run,
and only in runs with random faults. The other `ERROR` lines came from failed or cancelled snapshot copies, and from changes of configuration whose leader stepped down.
`mass-return` counted 12,522 expired live sources, for the same reason as in the third check.

This check had one machine, so it has no real power loss and no partition between trackers.

The figures that these replace in the manual: those of [the third check](checker-review.md#the-third-independent-check), with 16.4M listings, a gap of 1.14 s, and 12%, 0.55% and 0.29% refused in recovery; `overload` at af8b5fc, with 95% of the peak;
and `turnover` at 69aa430, with three shards. There a tracker's heap was 490 MB, and 639 and then 571 MB after two changes of leader. Its disk use was 321 to 451 MB, and 0.8% of list requests were refused.
