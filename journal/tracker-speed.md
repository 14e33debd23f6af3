# Viewers per tracker core

The work started from commit 2116acf. It is unfinished: there was one round of changes, and most gains are single runs.

## Roofline

One exchange on the 32-vCPU AMD EPYC guest:

| Part | µs | Basis |
|---|---|---|
| Kernel receive and send, on loopback | 4.2 to 6.1 | A C echo at 75,000/s |
| Derive the key, open, decode | 1.4 (0.3 for the key) | A loop over 4,096 keys; 2.3 KB allocated |
| Encode and seal | 0.9 | The same; 1.5 KB allocated |
| Shard logic, and applying on three replicas | 2 to 4 | Estimate: a dozen cache misses |
| Raft, 12 shards, 20 ms batches | 3.5 at 2M viewers | 1.8 cores, nearly independent of the load |

That is 12 to 16 µs, or 240,000 to 320,000 viewers a core at 2M. Measured: one shard's three replicas cost 21 µs an exchange at 78,000/s, and the
slope from 300,000 to 1,000,000 viewers is also 21 µs. That projects to 150,000 viewers a core at 2M, about half the roofline.

## The bug behind every early figure

Every run above about 80,000 viewers collapsed into retransmissions. The guess was the shared machine, at load averages of 60 to 90, and two profiles and
a whole benchmark were spent on it. The cause was in `UdpSocket`: Netty's `maxMessagesPerRead` counts datagrams, not `recvmmsg` calls. A read ended
after one call and was reported as drained, so a thread paused after every 64 datagrams. The drop counter showed it all along. Commit 613b148
fixes it. Earlier commits need that line to be measured at all.

## Changes

`steady`, 300,000 viewers, 6 trackers and 12 shards on 16 vCPUs, beside a second such run on the other 16. Each row turns off one change. One run each.

| Build | Tracker cores | List p99, ms | Gain of the change |
|---|---|---|---|
| Batches not aligned across a node's threads | 3.44 | 30 | Not separable |
| Server sites scanned even when a peer already beats the server price | 3.46 | 36 | Not separable |
| A member's sender replaced by every exchange | 3.51 | 34 | Not separable |
| 10 ms batches, not 20 ms | 4.33 | 24 | **20% of the CPU**, for 10 ms of latency |
| No huge pages, compact headers or heap tuning | 3.73 | 53 | 7%, and the p99 target |
| ZGC, not G1 | 4.09 | 56 | G1 kept |
| Everything on | 4.56 | 158 | Void: a cold machine, and a generator 3.5 s behind |
| Everything off, in the same void round | 5.26 | 273 | 13% in all, for what a void run is worth |

The all-on run being void, the gains are against the first three rows, which agree within 2%. Those three changes are kept because each is a line or
two and removes work, but none has a measured gain. The site scan took 10% of the profile that suggested it, and that profile was of a collapsed run.

At 1,000,000 viewers the trackers were paused for 1.8% of the time, about 50 ms a pause, which alone breaks a p99 of 50 ms. `GCTimeRatio=99` grew the
heap too slowly, so trackers now start with all of it. At 600,000 viewers they were then paused for 0.2 to 0.4% of the time. The two sizes differ, so
this is no clean comparison.

Three alternating runs at 600,000 viewers, of 2116acf with the one-line fix against 64d5a3c, gave no comparison either. The host was busy. The generator
gave up on the old commit all three times. The new one finished at 94,000, 95,000 and 82,000 viewers a core, void. The commits also differ in the
viewers' retry logic and in the generator.

## Against the baseline

With 0.2% of round trips lost, nothing in the tracker can bring the p99.9 below the retransmission timeout, so 9f2f2dd lowered a list request's first timeout
from 250 to 100 ms. Six runs at 500,000 viewers followed, in this order; [performance.md](../docs/performance.md) has the command. None was void.

| Commit | Viewers a core | List p99 / p99.9, ms | vCPU-seconds spent waiting for the host |
|---|---|---|---|
| 9368451 | 102,991 | 56 / 271 | 750 |
| 552eab9 | 111,790 | 40 / 119 | 587 |
| 9368451 | 134,369 | 29 / 265 | 94 |
| 552eab9 | 137,350 | 27 / 114 | 7 |
| 9368451 | 130,257 | 28 / 265 | 8 |
| 552eab9 | 129,738 | 28 / 115 | 2 |

The p99.9 fell by 150 ms, as the timeout did. There is no CPU gain: the ratio of the medians is 0.996, and the two runs on a contended host were about 20% below
the others. The baseline already has 20 ms batches and huge pages, and the larger initial heap shows no gain at this size. The baseline's recorded 51,669 viewers
a core is for 100,000 viewers, and must not be compared with these figures. The commits also differ in the generator, so this does not isolate one change.

## Slot violations in void runs

Five of the six void runs that finished reported 13 to 167 `slots` violations, and no valid run reported any. In each printed example the extra lease began 25 to
29.5 s after the oldest one on the generator's clock, and that interval plus the generator's worst lag exceeds the 32 s for which a tracker charges a lease.
So a lagging generator, whose clock breaks the 4% drift bound, explains them. This was inferred from five examples, and not reproduced.

## Where the time goes

At 600,000 viewers, in cores: serving threads 3.5, replication I/O 0.8, log writes 0.7, JIT 0.4, applying 0.2, other Raft threads 0.25, collection 0.1.
Inside the serving threads, from a profile on the overloaded shared machine: shard logic 35%, system calls 25%, the codecs 17%, Netty's buffers 7%.
No method has more than 4% by itself.

Next, in order of expected gain:

1. Store a member's holdings in one array that is overwritten in place. Three objects now survive each heartbeat, and `findHoldingIndex` is the top method.
2. Lengthen the batch interval of a lightly loaded shard, or use fewer shards: Raft is half of the cost at 300,000 viewers.
3. The JDK's AES-GCM allocates 1.5 KB and expands the key for each message, twice an exchange.

## Admission limits

One serving thread at about 80,000 exchanges a second answered with a p50 of 53 ms and a p99.9 of 11 s, so that is taken as its saturation. Its limit is
60,000. The limit of a process is 25,000 for each processor, against 35,000 measured for a busy core. Goodput at three times these limits was not measured.
