# Distributing maps

## Problem

A delta is up to 144 MB. Every tracker must serve it within seconds, it must not delay Raft heartbeats, and no crash may expose a partial or older map.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Deltas in the control group's log | 144 MB of entries queue ahead of heartbeats, and every log snapshot would carry the map |
| Each tracker follows the upstream server itself | Tags have no order and patches name no base, so trackers could not agree on version numbers. 1 GB would be parsed once for each tracker |
| Commit first, then trackers pull from the publisher | If the publisher dies, the committed version exists nowhere |
| **Store on a majority, then commit a tag by compare-and-set** | Chosen. The log carries about 20 bytes a version |

Trackers decode a candidate *before* the commit, in parallel, so activation is a rename. A snapshot is a delta from the empty map, which leaves one format and one decoder.

## Cases that shaped it

- **Two candidates for one number.** A failed publisher leaves a staged file behind. The committed tag therefore has a random id, and a delta names its parent's id.
- **Retries.** The admin client moves to another tracker after a lost response, and a JSON patch is not idempotent. The version header records the request's id, and a retry returns that version.
- **No control group.** A shard's new leader may need a version that it lacks while the control group is down. Any tracker's *active* version is committed, so trackers also probe a random peer each second.
- **An unresponsive peer.** Fetching and activation are on separate threads, so that a probe's 5 s timeout cannot hold up a staged version.
- **A deposed follower.** The old control leader may still hold older upstream data. It publishes only if the source is still what it last saw, so it cannot overwrite its successor.
- **Tags that lie.** A patch need not change the cost map's tag. Quoting such a tag on reconnect would skip the missed patches for good, so a tag that was seen with two contents is never quoted.
- **Feeds as layers.** Folding a feed into the matrix would lose it at the operator's next full push, and lose the operator's range to scale into. A version stores the operator's maps and each feed apart,
  at the price of a second copy of the columns that feeds touch.
- **Slow readers.** A response holds its version in memory. An update stream has no queue but sends the difference from what it last sent, and readers of a fifth distinct version disconnect the oldest.
- **All copies lost.** The committed tag would then block every later update, so `map push --as-version` publishes a snapshot that needs no parent.

## Checks at full size

One cluster of three followed another over an update stream; the first 1 GB copy took 23 s. Eight full cost replacements each had one SIGKILL: of an upstream tracker while it wrote or had staged the candidate,
and of the upstream or a follower during the stream. Each push made exactly one version, and 15,641 samples of three columns from all six trackers showed no mixed map and no falling version.

The protocol keeps maps away from Raft, but the collector does not: a new version is 144 MB of young objects that all survive. With a heap that grew and shrank on demand, the first full push gave G1 pauses of
463 and 516 ms, and leaders lost their leases. With `-Xms2g -XX:+AlwaysPreTouch`, two runs had no pause above 100 ms and no lost lease. List p99 still reached 60 and 85 ms for 5 s during an update, on a busy machine.

## List latency during a large update

With 16 trackers on separate machines, list p99 reached 1,135 ms while the largest ISP's costs changed. I expected the collector, and had planned columns outside the heap.
Logs of pauses, of commit delays and of each phase of an update showed two larger causes. The upload and the parser, which uses one thread, hardly showed.

1. **The publisher sent the 63 MB delta to every peer at once.** Its own shards' commits took up to 107 ms during that second, a collector pause of 48 ms included. The load grows with the number of trackers.
2. **A map file was written to the page cache and synced once.** Every Raft sync on that disk waited for all of it. The 144 MB snapshot that follows every third such update
   was the worst, because all trackers write it at the same time.

The setup: 6 trackers on 4-vCPU VMs with 2 GB heaps, user-space tunnels between them, 80,000 simulated viewers from an 8-vCPU VM, and a 480 MB patch every 20 s from another VM.
One build held all variants, which took turns. Each figure is the highest list p99, in ms, of the 5 s windows around one update. Between updates it was 29 to 39 ms.

| Variant | Run 1, default G1 | Run 2, 15 ms pause goal | Until every tracker has it, run 2 |
|---|---|---|---|
| Before | 45, 46, (70) | 53, 64, (74) | 2.1 to 2.9 s |
| Only syncs of 1 MB blocks | 48, 48, (118) | 66, 43, (65) | 1.9 to 2.6 s |
| Only the relay tree | 49, 40, (70) | 39, 41, 49 | 2.2 to 2.5 s |
| Only 40 MB/s for each transfer | 40, 52, (67) | 44, 42, 51 | 2.4 to 2.6 s |
| Only no second fetch | 54, (74), (79) | | |
| All | 61, 34, 37, 30, (88), (65) | 77, 39, (61) | 2.4 to 2.8 s |

In parentheses, one tracker's host was contended, and its windows between updates were at 43 to 65 ms too. The 61 and the 77 each fell in the second update of a run, during the upload,
when no tracker had a slow commit. Their cause is unknown. With so few samples the ranges overlap; the next table is clearer.

Those disks sync in under 1 ms. With the same disks limited to 125 MiB/s, as a common cloud volume is, and the other three changes on:

| Map files | List p99, ms | Slowest commit, ms |
|---|---|---|
| One sync | 235, 215, 220; with a snapshot 847, 831 | 953 |
| `O_DSYNC`, 1 MB blocks | 46, 54, 46; with a snapshot 39 | 79 |

One more snapshot, with 321 ms, was written while the limit and the variant were being switched, and is in neither table. Raft snapshots had the same pattern, and now use the same stream. That was not measured.

| Other options for the fan-out | Result |
|---|---|
| One peer at a time | 31 and 34 ms, against 54 and 67 in that run. About 1 s for each peer, so 6 trackers already miss the 5 s target |
| 100 MB/s over all peers | 31 and 36 ms, but about 5 s with 6 trackers |
| 40 MB/s for each peer, without a tree | In the table above. With 30 trackers it needs 9 Gbit/s |
| Staging on three trackers, and the others pull | Not built: it gives up the majority, and each round of pulls waits for a whole file |
| **A binary tree that relays while it receives** | Chosen. No link carries more than 80 MB/s at any cluster size. Acknowledgements go straight to the publisher, so the majority rule is unchanged |

On one 8-vCPU machine, the final build's nine updates gave 24 to 35 ms, against 28 to 70 ms for six before; the collector's options changed in between too.
The price is time: the largest ISP takes 2.4 to 2.8 s to reach every tracker there, not under 1 s.

The tree has been measured with 6 trackers only, so it is an inference that it removes the 1,135 ms.

The other suspects:

- **The collector.** Young pauses around an update were 20 to 58 ms on 4 vCPUs, against 20 to 50 ms at other times. With three trackers on one 8-vCPU machine, the worst windows were
  28, 34, 44 and 48, 32, 70 ms under G1, and 33, 27, 44 ms under ZGC, which had no pause above 8 ms. The highest of each three coincided with the snapshot's sync, and the 48 with a pause of 82 ms.
  So the collector is the third cause. Columns stay on the heap.
- **Viewers that are ahead of a shard.** 24 `MAP_BEHIND` refusals in 58 updates.
- **A second fetch.** A tracker that was still decoding at the commit saw a missing version, and fetched and decoded it again: up to 10 times in 25 updates on one tracker.
  It now waits up to 6 s. My first version waited during any candidate, even one that was itself waiting for the catch-up, and made a test of concurrent pushes several times slower.

That test also exposed an older race. The publisher and the activation thread could both read a staged file while one of them renamed it, and a committed push then returned 503.

## At 500,000 viewers

The runs above had at most 80,000 viewers, on shared hosts. `tools/benchmark-map-updates` ran 500,000 on 6 trackers of a quiet 32-vCPU machine, each confined to 3 CPUs so that an update competes with serving.
I expected the misses to return. They did not: the earlier code also stayed below 50 ms, so the 54 to 77 ms remain unexplained, and probably came from the hosts or the tunnels.

The collector was the remaining suspect, so I compared an array for each column with [blocks that G1 does not copy](map-representation.md). Both builds were cb58216 plus the benchmark, and the second also had the change of 574e9cb.
They ran alternately, three times each, with four updates of the largest ISP in each run.

| For one update of the largest ISP | Columns | Blocks |
|---|---|---|
| Pauses of all 6 trackers together, ms | 162 to 243 | 55 to 132 |
| Longest pause, ms | 25 to 35 | 13 to 23 |
| Highest list p99 of a 5 s window, by run, ms | 31, 41, 32 | 32, 27, 26 |
| Until every tracker has it, s | 2.3 to 2.5 | 2.2 to 2.5 |

Windows without an update were at 24 to 32 ms, and no synced write took more than 12 ms. Each run began with an update of one metro's 240,000 costs, in code that was not yet compiled: 39, 26 and 27 ms against 31, 38 and 27.
The gain in pauses is clear, and that in latency is within the spread.

Blocks have a price: 1,000 scattered costs copy all 144 MB, where columns copied 22 MB. `MapBenchmark`, with three trackers on 3 CPUs of a busy VM whose page faults are slow; seconds for 1,000 costs:

| Heap | Columns | Blocks |
|---|---|---|
| Growing | 0.89, 0.62, 0.53 | 1.39, 0.71, 0.90 and 1.28, 1.25, 0.86 |
| Pre-touched, with huge pages | 0.58, 0.54, 0.37 | 0.87, 0.57, 0.37 |

The second build had other changes too, among them a lower priority for the compiler. Blocks are kept: trackers with a full-size map need a pre-touched heap anyway, and a pause delays every list of its tracker.

A second comparison, three alternating runs each, had two updates of exactly 1,000 costs and three of the largest ISP in each run.
The later commit has the [cheaper passes](map-representation.md#the-fixed-cost-of-a-small-update), and also changes to admission and ranking.

| | 574e9cb | 6596880 |
|---|---|---|
| First small update, from the end of parsing until every tracker has it, s | 0.60, 0.58, 0.52 | 0.44, 0.52, 0.51 |
| Second small update, s | 0.44, 0.38, 0.54 | 0.36, 0.37, 0.37 |
| Highest list p99 around the small updates, ms | 28, 29, 29 | 31, 40, 43 |
| Highest list p99 around the large updates, ms | 29, 29, 29 | 28, 32, 29 |

The 40 and the 43 fell in the window of the second small update, which had no pause above 16 ms and no sync above 7 ms. Their cause is unknown.
Three runs of the first comparison had 31 to 39 ms in the same window, with the metro's update. No run left that window without an update, so a cause outside the maps is not excluded.

## The lab's first push

On loopback, the time before the warm-up was 5 s for building the maps, 6 s for formatting the full map, 6 s for formatting a patch, and 12 s for the upload and distribution, one after another.
The full map is now formatted into the upload, and patches are formatted meanwhile. With 6 trackers on separate VMs and no patch, the warm-up began after 15 and 30 s; the tunnel then limits the upload.

## Known limits

The majority is that of the members at the time of the update. Maps are not part of a membership change, so a joining tracker fetches by itself, within seconds; do not remove a majority of the trackers before their replacements show the map version.
Two updates of one source that overlap in time conflict, even if they touch different costs.

## Commit and history

Any tracker takes an update and sends its binary difference to all others. Once a majority has synced it, one compare-and-set in the control group commits the version, unless the members have changed meanwhile. A dead member counts until it is removed; a replacement at its address does not answer for it.
A tracker that cannot store it, or reaches no other admin listener, answers 503, and gives up its leaderships.
A tracker that is behind, or finds a corrupt file in `maps/`, fetches deltas or a snapshot from any other. History reaches back four snapshots, and has a gap on a tracker that caught up by snapshot.
If the heap is short, a second export or a `diff` gets 503, and the slowest ALTO clients, and backups beside another, are disconnected.

## Measurements at 6596880

Trackers are real processes on loopback, on an otherwise idle 32-vCPU AMD EPYC VM, at commit 6596880. The maps are synthetic: 6,000 PIDs, 500,000 prefixes and 36,000,000 costs.

| Measure | Idle: 3 trackers with `-Xmx2g` on 8 CPUs, three rounds | Loaded: 6 trackers on 3 CPUs each, 500,000 simulated viewers, three runs | Target |
|---|---|---|---|
| Full maps (987 MB of costs), from the start of the upload until every tracker has them | 8.6 to 10.3 s | | 30 s |
| Live heap for the active version | 173 to 175 MB | | 400 MB |
| 1,000 changed costs, from the end of the upload | 0.37 to 0.75 s | 0.4 to 0.6 s, 6 updates | 1 s |
| All rows and columns of the largest ISP (over 400 MB), from the end of the upload | 2.1 to 2.4 s | 2.2 to 2.4 s, 9 updates | 5 s |
| Highest list p99 of a 5 s window, around the small updates | | 31, 40 and 43 ms | 50 ms |
| The same around the large updates; between updates it was 26 to 27 ms | | 28, 32 and 29 ms | 50 ms |
| One added prefix among 1.2M (`MapBenchmark 1200000`, on a busy machine and a later build) | 0.8 to 1.0 s | | |
| A tracker with an empty disk, from process start until it is current (one run) | 9.2 s | | |

```sh
mvn -q -Dquick package && java -Xmx3g -cp 'cli/target/lib/*' com.sowatch.lab.benchmark.MapBenchmark    # idle
export SOWATCH_JAVA_OPTIONS="-XX:ConcGCThreads=3 -XX:ParallelGCThreads=8 -Xms30g -Xmx30g -XX:+AlwaysPreTouch"
tools/benchmark-map-updates 0.25 90 --tracker-cpus 0-2:3-5:6-8:9-11:12-14:15-17 --threads 10           # loaded
```

Give trackers that hold a full-size map a fixed, pre-touched heap (`-Xms` and `-XX:+AlwaysPreTouch`), as these runs did. With growing heaps on a busy VM, 1,000 costs took **0.7 to 1.4 s**,
and on shared 4-vCPU hosts the list p99 reached **54 to 88 ms** during large updates.
