# Why three trackers missed every failover target

The second and third thread have since been [removed](serving-thread.md).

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
| Two lost datagrams | About 220 sources a run lost their one attempt at the successor, and asked the dead leader twice more. [return-times.md](return-times.md) changed that | The remaining p99 of 4.5 s, 20 s after the kill |

## Changes
| Change | Its own gain |
|---|---|
| A second thread makes the system calls ("Make a serving thread's system calls on a second thread") | The serving thread fell from 0.62, 0.87 and 0.71 cores to 0.38, 0.44 and 0.43 on three machines. Refused lists: 0.36%, 4.9% and 0.63% before; 0.0003%, 0.11% and 0.009% after. It **costs** 5 to 10% more CPU in all on two machines of three, for bytes that cross cores |
| An idle tracker is assumed to have the median cost | No needless move in `LoadPlacementTest`. Not timed by itself |
| One array holds a title's bit for all sites | Not timed by itself |
| A thread that leads nothing reads every 5 ms, not 20 | Up to 15 ms for each list that follows a hint. Not timed by itself |
| A third thread opens and seals ("Open and seal datagrams on a third thread") | Lease windows, retention and reachability had added a sixth to the serving thread. Against the socket thread's CPU as the unit, it fell from 1.40 to 1.01 on two machines, and the new thread takes 0.6. Sealing expands the key again, so all three take about 8% more |
| No store of an unchanged reference into a member, and three more parts prefetched | G1's refinement fell from 0.29 of the socket thread's CPU to 0.17. The serving thread did not change measurably |
| A new standby asks for a concurrent collection | The first pause of a leader that had just started was 74 to 122 ms. In two void runs on 8 vCPUs, 144 and 94 ms then came before the move, and 50 and 87 ms after it |

| Option for the second thread | Verdict |
|---|---|
| It only sends | Netty ties a socket to one loop, so this needs a second channel on the same descriptor. Not built |
| **It receives and sends, on request** | Chosen. A read waits behind earlier replies, which bounds both queues, and that wait counts as the serving thread's load |
| It also decrypts and decodes | It would then be the busier thread. That work later got a thread of its own |
| Moving whole titles between shards | The hash gives shard 0 ten of the twelve largest titles, so it has 205,000 viewers and the others about 130,000. It would gain a fifth, but needs sizes that lag a move and vanish at an election. Not built |
| More shards | The right sizing, but the same thread would fail at the next size |

[transport.md](transport.md#threads) had rejected a hand-off for its wake-up for each datagram. This one wakes twice for each batch.

## At full size
One run each on seed 402, on 32 vCPUs.

| Build | Wait for the host, vCPU-seconds | Refused | Expired | Worst p99 | The move's p99 | Viewers a core |
|---|---|---|---|---|---|---|
| Two threads | 9 | 0.001% | 1 | 631 ms | 70 ms | 151,000 |
| With return times, lease windows and retention | 693 | 0.42% | 0 | 15 s | 3.9 s | 112,000 |
| Three threads | 16 | 0.008% | 0 | 699 ms | 105 ms | 117,000 |

The second run also had 486 `slots` violations and a generator lag of 2 s; their examples were not kept, and it predates a fix of the standby's leases. The third showed a bug of the third thread: a read of
nothing but probes counted the idle time before it as busy, so a new leader refused joins in its first second.

The 12 s in which sources return after a kill, and the refreshes that were deferred meanwhile, put a new leader's peak at 27,000 lists a second against 13,000, about 15 s after its election.

Return times also took the run's p99 from 67 to 273 ms. For 30 s after a leader is lost, viewers whose heartbeat got no reply come back with a list request, ask the dead leader first, and wait 250 ms for it. That was left.

## Expiries
The 142 and 37 were mostly overload: one shard expired 4, 1,315 and 67 before the second thread, and 0, 4 and 0 after it. With return times, `sim` then expired 6 sources in 110 calm seconds. The echo stopped advancing when the heartbeat
was due, so a source that returned 8 s later was listed for only 7 s more, and one further loss sufficed. It now advances until the first return: no expiry in three seeds of `peak` in `sim`, or in the last two runs above.
One to three sources a run still go 15 s without an acknowledgement across a leader change, which the counter omits: they lose two datagrams, and a third goes to the dead leader.

## Wrong guesses
- **Deoptimization.** The warm-up's profile lacks many branches, so `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` should have kept its code. On two machines, the compilers were as busy as before,
  and the p99 of the move was 88 and 232 ms against 115 and 78.
- **The crowd.** It adds a tenth to the exchanges, and was never the trigger.

## Where the release's viewers a core went
`steady`, one shard, one run each: 168,000, 154,000 and 150,000 for 33d20ae, on three machines, 136,000, 127,000 and 134,000 at 34dc315, and 162,000, 120,000 and 120,000 with the second thread. The kernel's cost of sending is the same in all, so it serves as the unit of a profile.

| Part, in percent of the release's CPU | 33d20ae | 34dc315 |
|---|---|---|
| The shard's logic and its prefetching, after `Member` was split into seven objects | 21 | 26 |
| Checking the access pass | 0 | 1.4 |
| The standby | 0 | 1.6 |
| The collector's refinement of cards | 1.1 | 2.6 |
| Opening and sealing | 11 | 13 |

The pacer is not visible. The last row's code did not change, so about a sixth of each other row is noise or colder caches.
