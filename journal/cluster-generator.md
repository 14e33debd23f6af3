# The load generator of cluster mode

All figures are from a 32-vCPU machine that other work kept at a load average of 35 to 90.

## Problem
Real trackers need open-loop load from the production viewer logic, with transfers that dead, slow and full sources really fail, on
one machine or on 1,000.

## Choices
| Question | Chosen | Alternative |
|---|---|---|
| Threads | One loop a millisecond: run the hosts, one `sendmmsg`, one `recvmmsg` | An ordinary event loop wakes for each datagram. Not measured |
| Session keys | Derived for each datagram | A cache costs a miss for each lookup and needs eviction. Sealing and opening, derivation included, are about 15% of samples |
| Transfers between hosts | A TCP connection to each host | Over UDP, a lost message would look like a dead source and bias lateness |
| Mismatched hosts | A connection starts with an HMAC of the scenario, options and start time | Detection at the merge, after the run was wasted |
| Lag limit | p99 for each host | Over all hosts, 999 idle ones would hide one that is overloaded |

At 100,000 viewers the generator's threads used 1.6 cores, or 64 µs an exchange, a quarter of it in the kernel. The profile is flat
and led by cache misses in the viewers' state; no method exceeds 11%. At this cost 2M viewers need about 32 cores for the generator
alone, so they need several machines.

## Runs that fell 30 s behind
The first runs collapsed, and three explanations were tried.
1. **Too few threads.** 50,000 viewers a thread leaves little headroom at 64 µs. The default became 25,000.
2. **Lag feeds itself.** A thread that is 250 ms behind sees every reply as late, and retransmits. `HostTime` now stops the hosts'
   time while any thread is 100 ms behind. All threads share it; stopping only the slow one would reorder a release and the next
   grant, and report false slot violations. The next run finished, but was void, with a list p99 of 4.5 s. The two changes were not
   measured apart.
3. **The busy machine, or the collector.** Wrong as the main cause: ZGC and Shenandoah both collapsed, and `schedstat` showed the
   threads running, not waiting.

The cause was in the tracker. Its metrics showed a million `receive_buffer_full` drops while its serving threads were 90% idle.
Netty's `maxMessagesPerRead` counts datagrams, not `recvmmsg` calls, so each read ended after 64, was taken as drained, and the thread
paused until the next batch: at most 3,200 datagrams a second with 20 ms batches. Viewers then retransmitted, and the generator spent
its CPU on that. Reading the tracker's drop counter first would have saved four runs. Before the fix, three runs with 500,000 viewers
ended within 60 s.

After the fix, `peak` with 500,000 viewers used 8 cores in the generator and 4.7 in six trackers. The machine had no idle time (load
average 89), and the generator was 30 s behind by the end of the warm-up. That run has not been repeated on a quiet machine.

`steady` with 100,000 viewers on 3 trackers then ran its 2 minutes with no violation and no late piece, at 47,183 viewers per tracker
core, a list p50 of 18 ms and a p99 of 138 ms. It was void: the generator lagged 1,575 ms at p99, at a load average of 28 to 53. The
cause of that lag is not known. Suspects are the other load and first-touch page faults as ZGC's heap grows, which are slow on this
VM; `-Xms` with `-XX:+AlwaysPreTouch` would tell them apart.

It was the other load. With a pre-touched heap, `peak` at 500,000 viewers was void while a test suite and builds ran beside it (lag 1,703 ms at p99, and
1,415 slot violations in that void run; the five examples are from the warm-up, where the hosts' clocks stood still for longer than the drift margin allows). On the idle machine
it lagged 2 ms at p99, with no violation.
