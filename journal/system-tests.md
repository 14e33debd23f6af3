# One black-box suite

## The runner and the harness

**Problem.** The reproductions of bugs lived outside the project, on eleven harnesses that each started a cluster in its own way. `cluster init` and the mandatory write headers would have broken all of them,
just when the control plane was being replaced. Now `harness/cluster.py` alone deploys a cluster, and `harness/tracker.py` alone adds the headers.

| Question | Options | Choice |
|---|---|---|
| Framework | pytest, or scripts | Scripts. Each test needs its own namespaces and cores, so it is a process anyway, and `--control` and the difference between a failure and a setup failure stay as they were |
| Cleanup | Lists of processes and mounts, as before, or a PID namespace | The script is PID 1, so the kernel ends every process and mount with it, also after SIGKILL. Only cgroups and frozen disks need code |
| Addresses | Ports on 127.0.0.1, or an address for each process | Addresses with the default ports, as in a deployment. Each service also has its own copies of its secrets |
| Partitions | Three ways existed | One class: by source address between hosts, and by the process's Unix group on loopback |
| Declaring cores | A table, or arguments of `run_test` | Arguments, which the runner reads from the source. A new script cannot be left out of a table |

**Cores.** Three trackers on one core are founded in about 20 s. Two such tests on one core took 50 s, near the command's timeout, so only tests with one tracker share a core.
A slow core can also hide a bug. On one core, `removal_of_all_replicas_never_finishes` passed on ec8b68cd, presumably because the removals no longer overlapped. On two it fails there, so it has two.
A JVM on one core would choose the serial collector, so services are told that they have two.

**Can the ported tests still fail?** 24 ran once against ec8b68cd, whose bugs they reproduce, from a scratch copy of the harness that sent no write headers: all ten of `control/`, two of `restore/`, six of `maps/`, two of `catalogue/` and four of `field/`.
22 failed, as they should. The removal above passed, and so did `k1_removal_loses_map`, which took 251 s, as long as when its `node remove` waits in vain. In a second run it failed, like the original beside it; the cause of the first result is unknown.
`periods_sharing_a_file` and `decomposed_title_name` failed before their fixes and pass after them. The other tests of these areas were not run against a build that has their bug.

### Replaced tests

Each keeps its name and its faults.

| Test | What was removed | Replacement |
|---|---|---|
| `restore/publish_before_restore_blocks_restore` | Empty trackers that found a cluster and take records back | The trackers stay empty for the 40 s that the script allowed for the return. The first `init --from` must succeed; before, a second restore could. Ids and files must be unchanged, the map back, and the job's title registered |
| `restore/returned_record_undoes_withdrawal` | Returned records | Neither name may play after 60 s, as before, nor 60 s after `catalogue import`. Both replacements must be reported as diverged, and their files must exist |
| `restore/recovery_reuses_title_id` | Returned records | `film` must play, as before, and be reported. After the import, it and an acknowledged `episode` must be in the catalogue and play |
| `restore/upgrade_loses_admin_writes` | The upgrade from 33d20ae | The same eight writes to mixed versions, in an upgrade from dc6fd203 with TLS, two servers and an account service. Settings are compared on every tracker. Viewers of dc6fd203 read exact bytes throughout, each read within 30 s |
| `restore/recovery_drops_write_on_running_trackers` | Reads without a quorum | It is the former `tools/check-forced-recovery`, with the script's `--control` |
| `maps/restore_stops_following` | `restore` into a running cluster | The same 12 trials and 45 s, with emptied trackers and `init --from`. The original race needed a running follower, which a restore no longer meets |
| `catalogue/server_reports_foreign_title_file` | Publishing while a server has unknown records | The foreign server joins after the publish, so that the ids collide, and must not be listed with its file, before or after `catalogue discard`. It must then copy the title and keep its own file. The variant `joined-first` has the original order |

### Smaller differences

- `catalogue/server_carries_deletion_between_clusters` and three `restore/restore_*` tests use `init --from`, and keep their assertions.
- A write to a tracker that is about to be paused or cut off fetches its base revision before the fault, so that the write itself still meets the fault.
- `withdrawn_title_plays_in_partition` passes `--wait 0`, so that its 64 s still start at the commit.
- Options that selected another fault are variants, which always run. `paused_tracker_replays_push` lost its slow mode through the command line.
- The two `recovery_*` tests on five trackers need a control leader that is neither the shard's leader nor its successor. They founded up to 12 clusters to get one, but the first seed now wins most first elections, and one run found none.
  Restarts alone cannot help, since the two trackers that stay up become leader and successor. The setup now restarts a tracker in another zone, which attracts the successor. Both tests still fail on ec8b68cd.

## The protocol client, the audit, and the tests of shards, guards, load and viewers

**Problem.** These scripts had five copies of one wire codec, five scripted clients, and a way to start a cluster for nearly every area or script. A change to founding or to a message would have
needed the same edit in each. They now share `system-tests/protocol/` and `system-tests/harness/`.

**Options for the clients.** The scripted clients differed in their retry limits, in whether they named their leases, and in where their credentials came from. Those became parameters of one blocking `Client`.
The audit's clients stay apart from it: hundreds of them share one thread and one socket, so that the order of the history is the real order. They use the same codec.

**Wrong guess: most tests need half a core.** They mostly sleep, but a tracker compiles for a long time after its start. On half a core, three trackers took up to 170 s to become stable, and one test's server was not yet listed when it began.
Three more tests failed on one core. `copies_stall_playback` had one late piece, the cold JVM's first. `slow_viewers_back_off_source` failed its own control.
In `check_scripted_promises`, a burst of 150 heartbeats got 18 replies, while another check sent 1,500 joins. The scripts had always asked for several idle cores, so these three now get two or three. No limit changed.

**What differs from the scripts.** Names, limits, timings, workloads and seeds are the same, except as follows.

| Test | Difference |
|---|---|
| All | Trackers have addresses of their own with the default ports, and are founded by `cluster init`. A title without content has another manifest digest |
| Scripted clients | All follow a route to the leader, treat `NO_QUORUM` as a reason to ask another replica, and wait 100 ms before doing so |
| The audit | Admin writes first fetch a base revision. `kill_control_leader_during_map_push` fetches it before its timer starts, so that the kill still interrupts the push. Its HTTPS requests do not verify the trackers' certificate |
| The audit's controls | The mutations and the rollback of all disks were manual steps. They are tests now. The names of the extended checks lost a prefix |
| `cases/` | The harness starts the tracker, server and account service that `cluster up` started. `--control` is ignored where a script runs its own control, as before |
| `wildcard_reply_address` | The viewer is in the second namespace, instead of the cluster, and the admin API has TLS. `--control` replaces the address argument |
| `packet-limit` | It waits for ready trackers instead of 15 s, and `--control` omits the fault |
| `no_source_beside_idle_server` | The values of `NEAR_SERVER` are variants, which always run |
| `seek_during_search_excludes_server` | One firewall update reconnects all eight viewers, instead of one update each |
| `load/` | Samples of the trackers' threads and their GC logs, which no assertion read, are not taken |

**Not covered.** The scripted clients that make their own credentials present id passes. Only the audit, the clients of `guards/` and `address_family_mismatch`, and real viewers, present passes with a content tag.
`server-shortage`, `slow-downlinks` and `mixed-bitrates` never had a script with a limit, and remain scenarios.

## The first run of the whole suite

At 3f319748, on 27 cores, without the `audit` area, which [ran beside it](audit-explicit-founding.md). For part of the time the Java tests shared those cores at idle priority.
Of 199 tests, 188 passed, 8 failed as expected, and 3 did neither. It took 19 minutes.

| Test | Result | Afterwards |
|---|---|---|
| `core/urgent_request_gets_dead_server` | Setup failed: a viewer's first list did not name the server | It passed when run again. The cause was not traced |
| `load/generator_lag_gives_false_silence` | Setup failed: the generator was over 30 s behind | The same again on two cores, where it had passed at 3050f828. It passed on four, and now gets four. Whether the generator has become slower was not measured |
| `load/commit_latency_step_misroutes_heartbeats` | Unexpected pass: 0.49% unanswered, against 2.69% earlier | Nothing has fixed late-reply, so the test shows it only in some runs |

Two small product commits followed this run: c83abf69 (`status` in the 2 s after a restart) and bd5bb85f (no change of behavior).

## The run after the tracker's redesign

A model that wrote none of the code ran the tests one by one on 4 to 18 cores of a machine whose load average was 40 to 115. Each test had its declared cores. No assertion, limit, timing, workload or seed changed.

| Commit | First runs | Passed |
|---|---|---|
| e6f5d66d | All of `restore` (23) and `divergence` (31); `core` 9, `viewer` 7, `control` 5, `catalogue` 4, `field` 3, `swarm` 3 | 84 of 85 |
| f3ef0b13 | `control` 9, `core` 8, `origins` 8, `catalogue` 5, `guards` 3, `maps` 3, `swarm` 3 | 37 of 39 |
| 9bbc0362 | `field` 20, `maps` 20, `catalogue` 13, `viewer` 9, `cases` 8, `load` 7, `guards` 3, `swarm` 1 | 80 of 81 |

Replication changed after e6f5d66d, so four tests ran again on 9bbc0362, and passed: `upgrade_loses_admin_writes`, `large_import_survives_failover`, `returning_replica_keeps_lost_log` and `full_disk_blocks_rebuild`.

**Not run:** `audit`, `blocks`, `cases/packet-limit`, and in `load`: `generator_lag_gives_false_silence`, `cpu_overload_collapses_within_promised_range`, `cpu_saturation_collapses_goodput` and the three `overload_on_whole_cores_keeps_goodput`.

| Failure | Runs | Verdict |
|---|---|---|
| `load/slow_disks_and_dead_tracker` | Failed 4 of 4 | A product bug: [slow-pre-vote](bugs/slow-pre-vote.md) |
| `core/check_scripted_promises` | Failed 3 of 3: on f3ef0b13, then on 9bbc0362 with three and four cores | Unresolved; see below |
| `core/status_reports_live_servers_down` | Setup failed, then passed on f3ef0b13 | Probably starvation. As `status` started beside five JVMs on one core, one tracker lost both its groups to elections, which took under a second |
| `origins/survives_outages:s3` | Setup failed, then passed | A harness bug. Two concurrent SeaweedFS processes had the same Unix socket paths in `/tmp`, and the second could not create its bucket. Each now has a private `/tmp`, and the three bucket tests passed at the same time |

**The burst of `check_scripted_promises`.** Of 150 heartbeats, 99 to 115 must pass; 54, 73 and 96 did, and the rest got no reply. A queue older than 50 ms is served newest first, and a shard ignores a sender's exchanges that a later one has superseded. The sequence numbers of the replies confirm it: 3 to 70, then 150 to 152. Once the tracker was warm, 101 passed.
Without the concurrent checks, five bursts passed 101 or 102 each. With the leader paused for 100 ms, one of three bursts gave the same symptom: 86 passed, the last heartbeat among them, and none was limited.
So the limiter is right, and the cold trackers presumably queue for over 50 ms under the 1,500 joins of another check. The test passed at ec80c67f on a quieter machine. Whether cold trackers have become slower was not measured: run both commits on idle cores.
It is not listed as an expected failure, which would hide its ten other checks.

In its second run, a lease and a record also lasted 17 s longer than usual, because their shards moved 17 s after the start, and a new leader counts again. One tracker lost both its shards for 2 minutes.
That fits the limit of [trace-6](bugs/trace-6.md), since the 1,500 joiners vanish without notice, but no log line gives the reason for a move.

**A slow import.** The first `large_import_survives_failover` passed, but took 655 s while other processes shared its cores. Of nine imports, one was killed after 200 s, and six exited with "another write changed the divergence" while followers were reporting. The second run took 328 s and four imports, which all succeeded.

## After the login, browsers and the send throttle
These are first attempts, on a machine with a load of 41 to 140 on 32 cores. [The audit](audit-login-and-rollout.md) ran `audit`, `control`, `divergence` and `restore`.

| Commit | Passed | Failed | Setup failed | Expected failures |
|---|---|---|---|---|
| 2e77e107 | 88 | 2 | 0 | 0 |
| 4e74f7c4, other tests | 56 | 0 | 1 | 2 |

| Test | Result |
|---|---|
| `origins/private_bucket_on_local_cluster` | Exact bytes, but two groups had no leader at the end. Probably starvation; a repeat passed |
| `swarm/third_slow_server_is_kept` | A read took 4.2 s of the 4 allowed, and 3.9 s in a repeat. It was a regression, and is [fixed](bugs/swarm-7.md) |
| `cases/slow_viewers_back_off_source` | Its own control failed on the overloaded machine |

17 were not run: nine of `load`, five of `access`, `cases/packet-limit`, `core/check_scripted_promises` and `maps/restore_stops_following`. So the new pacing is largely unchecked on real processes.

## The send rate of packet-limit
The case required at most 1.5 times the normal send rate in any 5 s, and failed at **2.41 times**: 0.29 datagrams a viewer and second during its cut. [Hints](hints.md) had halved the normal rate, and the gate had been given an allowance for that, but the case had not run since.
It now checks the gate: 1.5 times, or 0.34 a viewer from the fault's start until 30 s after its end (0.20 for a kill).

A second model reviewed that. With dc6fd203's 0.23 a viewer, the old check allowed 0.345 throughout; the new one allows 0.34 and then 0.178. **Relative to today's normal rate it is looser: 2.86 times for 40 s.**
The failed run gives 0.84 of the new limit, 1.01 with 20% more during the fault, and 1.03 with 40% more afterwards.

## The harm of a client fault
`ClientFaultTest` required 1.2 times the failed transfers of a run without the fault, in one world. For paused viewers, 4 of 12 worlds missed that by chance (31 to 34, 35 to 32, 50 to 45, 38 to 41), and a change of the clients made world 1 a fifth.
The same factors now apply to the sum of three worlds, which a second model reviewed. Without the fault the runs are equal, so the check fails.
