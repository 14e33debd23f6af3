# Warm starts

## Problem
The runbook's rolling restart took trackers that were 30% busy to a fifth of their goodput ([cold-restart](bugs/cold-restart.md)). I sampled each thread's CPU through such a restart: three real trackers on one core each, and 40,000 modelled viewers.

| Finding | Figure |
|---|---|
| A cold process costs much more, even as a follower | 0.7 cores, against 0.3 for a warm leader |
| `JitWarmUp` was said to take a second | It took 5 s of CPU, spread over 30 to 40 s, and went on after the process had become a leader |
| The optimizing compiler, at nice 10, got nothing meanwhile | 0.01 to 0.02 cores. So the process stayed cold because it was saturated, and saturated because it was cold |
| Its whole work | About 30 s of CPU |
| `status` exited with 0 | 12 s after the start, and the next stop handed over its shards |

## Design
A process that joins a shard of 10,000 records is `warming up`: it is not ready, and gets no shard that another replica can take. The compiler has its normal priority then, and the synthetic work pauses while it is busy.
The phase ends after 20 rounds or 7 s, or at once if the process wins an election. The compiler then drops to nice 10.

| Variant | Why not |
|---|---|
| Wait until the compiler is idle | A minute on one core, mostly for code that matters little |
| No limit on the 20 rounds | 11 to 13 s on one core, and 29 s for each restart |
| The warm-up thread at nice 19 | A starved Java thread delays every safepoint. Not built |
| The compiler's normal priority for the first minute | It took half of a new leader's core, which then paced its viewers |

## The ahead-of-time cache
JDK 25 can store loaded classes and method profiles, but no compiled code. I trained a cache on a real leader under load, which is its best case. One tracker on one core was then restarted four times, with 33,000 viewers, and was given a shard as soon as it was ready.
This was one run, and void, since the generator lagged 1.9 s. The warm-up had no limit yet, and the compiler kept its priority.

| | Listens after | Ready after | Its other threads, in the first 5 s as a leader | Paced viewers | Kept the shard |
|---|---|---|---|---|---|
| Neither | 5.9 s | 9.2 s | 0.44 cores | Yes | No |
| Cache | 3.3 s | 5.2 s | 0.37 | Yes | No |
| **Warm-up** | 5.8 s | 17.3 s | 0.39 | Briefly | Yes |
| Both | 3.4 s | 16.6 s | 0.30 | No | Yes |

The cache saves 2.5 s of the start, and does not replace the warm-up: with it, the compiler still worked for about 28 s. Both together measured best, and I still left the cache out.

- It is valid for one JDK build and one set of jars, so the release archive cannot contain it.
- A tracker could record one, but writes it only when it exits, and then needs 6 s of CPU and 160 MB of files. The first restart, and every rolling upgrade, would have none. So the cold path must work anyway.
- A synthetic training run before each first start costs more than the 2.5 s.

## Result
Rolling restarts of three trackers on one core each, with real processes and modelled transfers. One run each; the builds also differ in the serving threads and the replication.

| | Viewers | Lowest goodput in 5 s | Expired sources | Server share | Worst list p99 |
|---|---|---|---|---|---|
| Before; void, since the generator fell behind | 40,000 | 0 | 27,600 | | 58 s |
| Before, with the cache | 24,000 | 73% | 2 | From 6.0 to 7.0% | 6.0 s |
| Warm-up as a phase | 24,000 | 95% | 0 | No rise | 0.36 s |
| And the compiler yields afterwards | 28,000 | 91% | 0 | No rise | 0.77 s |

These trackers were about a sixth busy, or a third with the compiler. The generator had one core, which allowed no more load.

The system test has 50,000 viewers and trackers that are a quarter busy. Both runs were valid, and passed:

| Build | Lowest goodput in 10 s | Peers unacknowledged for over 15 s | List p99 |
|---|---|---|---|
| Polling viewers; two shards went to the tracker that had just restarted | 75% | 11 | 5.0 s |
| Hints; a stopping tracker spreads its shards | 97% | 43 | 0.21 s |

In the second, no source's echo ran out under one leader, and the server share did not rise. I traced the 43 to clients that [skipped the successor](leader-attribution.md#reaching-the-successor), but did not repeat the run after that fix.

## The simulator
It charged a restarted tracker nothing, so it could not show the fault. An exchange now costs four times as much at a restart, falling to the usual cost over 20 s.
`LeaderPlacementTest` restarts three half-busy trackers 7 s apart: viewers are paced with that cost, and not without it.
