# One black-box suite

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

**Not covered.** The audit and the clients that make their own credentials present id passes. Only the clients of `guards/` and `address_family_mismatch`, and real viewers, present passes with a content tag.
`server-shortage`, `slow-downlinks` and `mixed-bitrates` never had a script with a limit, and remain scenarios.
