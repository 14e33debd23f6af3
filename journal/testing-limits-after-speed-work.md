# Testing the limits after the work on speed

A model tested 40dffb7d for an hour, on 7 cores of a busy machine. Trackers had heaps of 2 GiB. The lab modelled viewers and servers, except where a row says real. Each row is one run.

## Bugs

| Id | What happens | At 92c502a9 |
|---|---|---|
| [hung-peer-threads](bugs/hung-peer-threads.md) | Beside a hung tracker, registering titles on origins ends another tracker | Threads leak, but it survives |
| [server-titles-heap](bugs/server-titles-heap.md) | With 3,000 servers and 63 shards, two of three trackers run out of heap | The same |
| [withdrawal-backlog](bugs/withdrawal-backlog.md) | After a library's replacement, a server without the admin API serves a withdrawn title for 210 s | The same |

Each script failed in two runs of two, and passed once with `--control`. All three bugs have since been fixed, and each script passed once on 616766a2.
The script of server-titles-heap checks only that no tracker exits. It grows the shards before the servers register, so the fixed shards may refuse some of them; that was not measured.

## What held

The planned sizes are 40,000 titles, 3,000 servers and 6,000 groups. Violations are those of the lab's checker.

| Run | Result |
|---|---|
| Planned sizes, 23,000 viewers on average, six trackers in three zones, and a real account service. A premiere of 10,000 and a cost change. The control leader hangs and is replaced, a disk fills, and a zone is lost for 70 s and rebuilt after 40 s | The gate was met: no violation, and one late piece. `status` always answered, within 2.3 s. Every descriptor had a server; the slowest took 5 s, at the hang |
| Planned sizes, 57,000 viewers on average, four trackers with a thread for each shard. A premiere of 20,000, a rolling restart, and `shard grow` from 8 to 16 | No violation or late piece, but **void**: the generator lagged by 10 s after the growth. Each restart was stable 20 to 41 s after the tracker was ready |
| Three trackers with `admission_limit: 1900` and two ports, 300 servers and 25,000 viewers. A crowd of 30,000, and one tracker dead for 50 s | No violation or late piece. Refusals ended as soon as the crowd had left |
| The planned map, 153,000 titles (as many as are accepted), 3,000 servers that only register, 9 shards, and three cost patches | No tracker exited |
| The planned sizes with 36 shards, servers that only register, and three cost patches | No tracker exited |
| Two real servers and a real account service with 40,000 small files, then `publish --each --replace` of all | A restarted server was ready after 16 s. A withdrawal bound on all three by 2 s after the command's end, and eight viewers got the right edition |

## Leads

- **A library's replacement stalls the admin API, without a restore.** Beside 1,500 modelled servers on three tracker cores, a batch failed on every tracker for 68 s, after 10,500 titles. A later withdrawal still bound in time, but polls were timing out 115 s after the last batch. The mechanism looks like that of [catalogue-download-collapse](bugs/catalogue-download-collapse.md). Since that fix, it [no longer stalls](testing-admin-and-heap-fixes.md).
- A tracker's disk filled twice. Each time, list p99 reached 4 s, and 400 to 700 needs had no answer. The second time, the successor led within 0.1 s of the quarantine, so the delay may be in how viewers find it.
- A server that copies titles made almost no progress during a bulk publication. It takes the newest first, which no server has reported yet.
- A viewer ignores a `title_move` to a shard that its directory lacks. After `shard grow`, it may get `DEFERRED` until its directory is renewed. This was only read.
- The growth from 6 to 63 shards with 3,000 sending servers was not measured, because the generator could not carry it.
- Not run: the balancer's moves of titles, which need large or nearly full shards; full shards beside a premiere; a hung disk; 20,000 policy entries; the return of trackers after server-titles-heap.
