# Why three trackers missed every failover target

## Problem
`peak` with 500,000 viewers on three trackers and three shards refused up to 0.56% of the lists, and had a list p99 of 5 to 17 s, also when leaders moved back. The suspects were a cold JIT
compiler, the collector, building the state, `DEFERRED`, the pacer and the crowd. Nobody had looked at a new leader.

## Method
One shard of 167,000 viewers has the same load on its thread, and fits on 8 vCPUs with three real trackers and the generator. Each tracker's metrics were read every second, beside its safepoint log and
async-profiler's samples. A drain caused the planned move. Those machines differ by a quarter in speed, and a tracker's restart takes 4 of their cores, which a machine of its own would not.

## What it was
| Suspect | Measured | Verdict |
|---|---|---|
| Building the state | 25 to 80 ms for 280,000 records | Innocent |
| The collector | One pause of 50 to 80 ms, which promotes the standby | Minor |
| **The serving thread's normal load** | 18 µs an exchange, so 65 to 85% busy **without any fault**. Sending took 32% of it, receiving 8%, and the shard's logic 32% | The root. Every disturbance passed the 90% at which joins are refused |
| Refused joins | They wait 2 to 60 s. Over 1% of a window's lists suffice for its p99 | The seconds in the p99 |
| The load planner | Above 80% it moved the shard to an idle tracker, whose unknown cost counted as 0. Runs had 5 to 9 terms instead of 3, and each new leader was cold | The amplifier |
| A cold leader | 40 to 100 µs an exchange in its first second, but it gets only a quarter of the load for 3 s. The compilers take 2 to 3 cores for 4 s | Harmless with headroom |
| Sites of a title | Scanned for each swarm, and again after each server's registration: 16% of those seconds | Fixed |
| Two lost datagrams | See [Expiries](#expiries) | The remaining p99 of 4.5 s, 20 s after the kill |

## Changes
| Change | Its own gain |
|---|---|
| A second thread makes the system calls ("Make a serving thread's system calls on a second thread") | The serving thread fell from 0.62, 0.87 and 0.71 cores to 0.38, 0.44 and 0.43 on three machines. Refused lists: 0.36%, 4.9% and 0.63% before; 0.0003%, 0.11% and 0.009% after. It **costs** about 8% more CPU in all, for bytes that cross cores |
| An idle tracker is assumed to have the median cost | No needless move in `LoadPlacementTest`. Not timed by itself |
| One array holds a title's bit for all sites | Not timed by itself |
| A thread that leads nothing reads every 5 ms, not 20 | Up to 15 ms for each list that follows a hint. Not timed by itself |

| Option for the second thread | Verdict |
|---|---|
| It only sends | Netty ties a socket to one loop, so this needs a second channel on the same descriptor. Not built |
| **It receives and sends, on request** | Chosen. A read waits behind earlier replies, which bounds both queues, and that wait counts as the serving thread's load |
| It also decrypts and decodes | It would then be the busier thread, and sealing would lose the cipher that opened the request. Not built |
| More shards | The right sizing, but the same thread would fail at the next size |

[transport.md](transport.md#threads) had rejected a hand-off for its wake-up for each datagram. This one wakes twice for each batch.

## Wrong guesses
- **Deoptimization.** The warm-up's profile lacks many branches, so `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` should have kept its code. On two machines, the compilers were as busy as before,
  and the p99 of the move was 88 and 232 ms against 115 and 78.
- **The crowd.** It adds a tenth to the exchanges, and was never the trigger.

## Where the release's viewers a core went
`steady`, one shard, on the same machines: 168,000 and 150,000 for 33d20ae, about 130,000 at 34dc315, and 120,000 with the second thread. The kernel's cost of sending is the same in all, so it serves as the unit of a profile.

| Part, in percent of the release's CPU | 33d20ae | 34dc315 |
|---|---|---|
| The shard's logic and its prefetching, after `Member` was split into seven objects | 21 | 26 |
| Checking the access pass | 0 | 1.4 |
| The standby | 0 | 1.6 |
| The collector's refinement of cards | 1.1 | 2.6 |
| Opening and sealing | 11 | 13 |

The pacer is not visible. The last row's code did not change, so about a sixth of each other row is noise or colder caches.
