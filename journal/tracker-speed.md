# Viewers per tracker core

There were three rounds, from commits 2116acf, cadfbfa and 4155191. Most gains are single runs on busy hosts. The [second](#second-round) and
[third](#third-round) follow the first.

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
from 250 to 100 ms. Six runs at 500,000 viewers followed, in this order; [performance.md](../docs/performance.md) has the command, and later runs. None was void.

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

## Admission limits

One serving thread at about 80,000 exchanges a second answered with a p50 of 53 ms and a p99.9 of 11 s, so that is taken as its saturation. Its limit is
60,000. The limit of a process is 25,000 for each processor, against 35,000 measured for a busy core. Goodput at three times these limits was not measured.

## Second round

Unless a row says otherwise: `steady` with one shard of 140,000 to 170,000 viewers, on three trackers that shared 8 vCPUs with the generator. One build's
CPU varied by 20% between runs, more than most changes gain, so three methods were used:

- **Profile:** async-profiler's samples of the serving thread by part, for 10 s. It misses about a fifth of the thread's CPU time.
- **Switch:** a throwaway build switched the change at random every 400 ms in one process, and divided the thread's CPU time by its exchanges. One run
  of 70 s at 15.9 µs an exchange. Switching off work that the profile puts at 0.4 µs read as a loss of 0.4, so gains below about 0.5 µs are not resolved.
- **Pauses:** the leader's collection log over the last 30 s.

### Each change

| Change | Commit | Gain by itself |
|---|---|---|
| A peer's ranges in one array that is overwritten; the table's records in one array | 23a00a8 | Shard logic 2.7 and 3.0 µs to 2.1 and 2.7 (profile). Median pause 28 and 42 ms to 24 and 28 |
| Seal a reply when it is decided, with the cipher that opened the request | 6d37af1 | 0.7 µs (switch). Sealing 1.1 and 1.2 µs to 0.7 and 0.7 (profile) |
| Prefetch the members of 64 datagrams, one pointer level at a time | f02fc48 | 0.8 µs (switch). In the profile it moves 0.5 µs into the prefetch and gains 0 to 0.3 |
| Promote survivors at once, with a pause goal of 15 ms | 95a920b | Median pause 43 to 15 ms, list p99 51 to 35 ms. In another pair, 26 to 15 and 31 to 28 |
| At least a quarter of the heap is young | ef38425 | On saturated CPUs, 10 pauses of 0.5 s in all, against 41 of 1.5 s. Both runs were void. Otherwise not separable |
| Touch the heap at startup | 408d666 | Longest pause of a run 53 to 81 ms, against 505 ms on another machine without it. It costs 0.7 s for each GB |
| A viewer without slots idles | 23ceb57 | 12.5% fewer exchanges (simulated, 159,000 viewers, 480 s) |
| Interned ISP names; prefetching a lease's cost; no Netty leak detection | b603af0, 23ceb57, 95a920b | Not separable; each had 0.05 to 0.3 µs in a profile |

### Pauses
The guess was that the three objects of each heartbeat made the pauses. Removing them left the survivor space at 60 MB. It held the members and leases of
the last two minutes, which G1 copied up to 15 times before promoting them. With `MaxTenuringThreshold=1` it holds 4 MB. What remains is about
half card scanning and half copying of leases and index entries. Reusing a member's index entries is the next step.

The pauses of 100 to 500 ms had another cause. Their time was in the kernel, which was faulting in the regions that survivors were copied to. That
goes on until every region has been used once. `bin/sowatch tracker` does not touch the heap by default, because its default heap on a 125 GB machine
would take 20 s. The systemd unit does, and so does the lab from 50,000 viewers a tracker. This does not explain the 525 ms in [scale.md](scale.md), whose heaps were touched; 60 MB of survivors on
stolen vCPUs might.

| Collector, same build and machine | Tracker cores | List p99, ms | Longest pause in 30 s, ms |
|---|---|---|---|
| G1, default tenuring | 1.05 | 31 | 34 |
| **G1, early promotion** | 0.98 | 28 | 16 |
| ZGC, without huge pages for shared memory | 1.27 | 37 | 0.1 |
| Generational Shenandoah | 1.40 | 32 | 1.6 |

On a noisier machine, ZGC with huge pages (1.45 cores) and G1 with `MaxTenuringThreshold=0` (1.43) or four workers (1.17) all lay inside the range of the
chosen settings (1.49 and 1.92, the second void), so they are undecided.

### Cryptography
Sealing and opening 130 bytes under a new key each time, in a loop over 4,096 keys, best of six:

| Implementation | µs | Bytes allocated |
|---|---|---|
| **JDK AES-GCM** | 1.6 | 3,256 |
| OpenSSL 3 AES-GCM through the foreign function API | 1.9 | 0 |
| JDK ChaCha20-Poly1305 | 2.3 | 4,600 |
| Corretto's AES-GCM provider | 2.8 | 584 |
| Bouncy Castle ChaCha20-Poly1305 | 3.4 | 728 |

The JDK was expected to lose, and won. It skips the key expansion when a cipher gets the same key twice, which is why a reply is now sealed at its
decision and held as bytes until the commit. A client opens its reply much later, so the generator gains nothing. Deriving the session key costs
0.3 µs, and was left.

### Idle viewers
35% of viewers have no slots, so their heartbeats report no holdings. Such a viewer now gets an interval of up to 13 s if it holds no lease and needs
none, or if its peer is near, uncontended and 5 pieces ahead. It still refreshes at 20 s. Delivery cost went from 0.3339 to 0.3341 in the run above, and from
0.6405 to 0.6402 in `peak` at scale 0.03, with 10% fewer exchanges; no piece was late. A shard now estimates its viewers from the time between their
exchanges.

### A new title
3,000 servers add one title at the same instant, beside 100,000 viewers in 4 shards. One run each; the last was on another machine.

| Build | List p99 in those 5 s, ms |
|---|---|
| Before | 345 |
| The log gets the changed scope (120 bytes), not the server's whole record (2.7 KB) | 232 |
| A server rebuilds only that scope, not all 79 for each shard | 190 and 140 |
| Servers spread their reports of an added title over 500 ms | 116 |

The calm windows had 25 to 50 ms. In every run the generator, which hosts all the servers, lagged 49 to 111 ms at p99 over the 30 s, so part or all of
the remainder is its own. That was not separated.

### Takeover and snapshots
A table of 170,000 viewers with a lease each and 3,000 servers, in a fresh JVM, three runs each:

| | Before | After |
|---|---|---|
| Building the leader's state, ms | 281 to 372 | 196 to 224 |
| Copying a snapshot, first time and later, ms | 23 to 26; 7 to 11 | 35 to 44; 11 to 18 |
| Snapshot, MB; table in the heap, MB | 20; 36 | 29; 60 |

Bitmaps load by a copy, but are twice the size of the ranges that they replace. A third of the remaining load is hash lookups that miss the cache.

Under load, a shard of 170,000 viewers copied its snapshot in 4 to 8 ms once warm, about once a minute. None of the leader's four snapshots in the last
three minutes of a run came with a batch slower than 45 ms. That run's p99 was 102 ms all the same, on a contended machine where the generator lagged too.

After a full collection, 100,000 viewers take 990 bytes each on the leader and 240 on a follower, beside 175 MB for the map and the rest.

### Against the baseline again
500,000 viewers on 32 vCPUs, in this order. None was void.

| Commit | Viewers a core | List p99 / p99.9, ms | vCPU-seconds spent waiting for the host |
|---|---|---|---|
| 9368451 | 122,734 | 29 / 265 | 25 |
| 3c5773a | 133,044 | 27 / 114 | 7 |
| 9368451 | 117,406 | 31 / 267 | 30 |
| 3c5773a | 125,615 | 28 / 116 | 19 |
| 9368451 | 125,541 | 29 / 265 | 40 |
| 3c5773a | 125,520 | 28 / 116 | 43 |

The single changes predicted about 10%, and the medians differ by 2%. Exchanges fell by 10%, so the CPU for each rose from 32 to 35 µs. Raft's share does not
fall with the exchanges. A shard has 42,000 viewers here, a quarter of the size that the changes were measured at, so it had fewer cache misses to save. And
ranking now searches at every heartbeat of a costly lease (899d70a), which took 0.6 µs in one profile. These were not separated. The goal of 250,000 is
not met: the best valid run of this round, one shard of 170,000 viewers before the last two ranking and heartbeat changes, had 163,000.

### Not changed
- **Raft** cost 1.7 cores for 12 shards in a void run on 7 vCPUs. A fifth of that is context switches themselves, and a fifth `fdatasync`. Only fewer entries or one log for
  all groups would cut much, and a longer batch would use up the p99's margin at 170,000 viewers a shard.
- **Server heartbeats** are 3.5% of a full shard's exchanges with 12 shards, and 1.7% from 25 shards on, with 3,000 servers. They dominate only in shards
  that are nearly empty. A longer interval would delay a new leader's first list from each server.
- **Slices of one Netty buffer** for replies gained 0.1 µs (switch).

## Third round

`steady` with one shard of 100,000 viewers and 2,000 titles, which gives swarms the size that they have at 2M. Three trackers and the generator shared 4 vCPUs, and
two such runs were side by side on a busy machine, with 45 or 50 s of warm-up and 55 or 60 s scored. A throwaway patch turned off the shedding of joins. The cores of
threads are from `schedstat`, over 20 s. **The compiler was still using 0.1 to 0.27 cores, so viewers a core are lower than in long runs.**

The plan was 170,000 viewers. With shedding on, that shard stayed in a join storm at 95,000 members, twice, which a80e3e1 addresses. With it off, the run was void.

### Before and after
Each pair ran at the same time. "After" has Nettle on. The first has the changes up to 768a23f and idle sources, and the second all but the tenuring threshold. The
later builds also have newer viewer logic and generator code.

| Pair | Serving thread, cores | All trackers, cores | Viewers a core | List p99, ms |
|---|---|---|---|---|
| 1 | 0.412 to 0.334 | 1.05 to 0.97 | 95,338 to 103,242 | 68 to 47 |
| 2; "before" was void | 0.443 to 0.366 | 1.10 to 1.04 | 90,669 to 95,324 | 2,335 to 40 |
| 3 | 0.413 to 0.338 | 0.96 to 0.90 | 104,112 to 110,631 | 53 to 32 |

The serving thread takes 18% less, and the trackers 5 to 8% less. Replication's 0.3 cores did not change. **The goal of 250,000 viewers a core is not met.**
Six more runs of the final or nearly final build had 92,000 to 113,000 viewers a core and a p99 of 33 to 52 ms; one without the last two logic changes had not
recovered from its warm-up, with a p99 of 5.5 s.

### Each change
Shares are of the serving thread's samples in a profile of 10 s.

| Change | Commit | Gain by itself |
|---|---|---|
| A source idles for 6.5 s | 35bff3b | 10% fewer exchanges. With the next row, 5% of the serving thread (one pair) |
| Score a leaf's ranges first and visit the best first; stop tightening bounds once a search is over | 96e2131 | Holder searches from 18 and 20% to 16% |
| Nettle's AES-GCM, off by default | 6736049, a8fc598 | 3% of the serving thread in one pair, 7% by the profiles. Half as many collections |
| One batch for each drain of the socket | 924dd38 | 53 and 54 entries a second to 50, and a quarter fewer wake-ups of the serving thread. No CPU gain was separable |
| Bytes between ISPs in a matrix | 768a23f | From 3.8% to between 1.6 and 2.0% |
| `MaxTenuringThreshold=0` | 7433865 | 30% fewer cards scanned, 38% fewer bytes copied; median pause 24 to 19 ms (one pair). The old generation grows by 0.35 MB/s instead of 0.2 |
| Skip a server site by its group; trie children in fields; a queued datagram's origin beside its bytes | b017f81, 924dd38 | Not separable. Site scans had 4% with 40,000 titles, but only 1% here |

### Idle sources
**Removed in a36537d.** A live source had under 2 s, in place of 6 s, before its stamp expired, and the cost target has no margin for the higher delivery cost below.
The pairs above that include it overstate the gain of what remains.

A peer with slots used to report every 4 s. It now gets 6.5 s if it could idle as a viewer, offers a budget, and has had no viewer within 5 pieces of its last piece for
6.5 s. Two intervals and the grace of 1.5 s must fit in a stamp's 15 s, so it cannot be longer. Such a peer is listed for up to 8 s after its death instead of 6.

| Simulated, 50,000 viewers, 1,000 titles, one seed; before and after 96e2131 and 35bff3b | Delivery cost | Attempts on departed peers | Late pieces |
|---|---|---|---|
| `steady`, 240 s | 0.3407, 0.3406 | 0.221%, 0.217% | 0, 0 |
| `peak`, 300 s | 0.3493, 0.3501 | 0.344%, 0.340% | 0, 0 |

On real trackers, in the minute after the warm-up, the cost was 0.370 to 0.376 in eight runs with both changes, and 0.368 in one without. The cause was not isolated.
The first version also let a peer idle while it withheld its slots after a restart, which delayed them; a test of the viewer caught that. The table predates that fix.
An idle source's echo is over 5 s old, so a saturated thread no longer sheds its exchanges. That was not measured.

### Pauses
A young collection takes 40 to 110 ms of worker time, about two thirds of it for cards: old members and leaves that point to new leases and index entries. Their number follows
the time since the last collection, not the allocation. So Nettle halves the number of pauses and lengthens each: a median of 20 ms against 12 in one pair, with a list p99 of
33 against 38 ms. Reusing index entries and lease arrays is still the next step.

### What failed
- **One reused receive buffer** for each socket gained nothing in the profile. It also broke the NIO transport, which reads several datagrams before it delivers
  any. It was never committed.
- **Choosing Nettle when it is installed** (6736049) made the cipher depend on the machine, and became a switch.
- The message of 924dd38 says 62 batches a second. That was a thread's count of time slices; the log had 53 to 54 entries.
- `DatagramQueue`'s allocations were suspected. The queue and all dispatching together are 6% of the thread.

### What is left
The profile is flat. Of the serving thread: system calls 21%, holder searches 16% (cost lookups are 6%), other shard logic 16%, prefetching 7%, Netty 8 to 11%, cryptography and codecs
about 15%. In the log threads, a quarter is the inode's write in `fdatasync`, which recycled segments would remove. Polling by the control and map threads costs about 0.02 cores a tracker.

## Tuning that was weighed against its size
By the figures above; none was measured again.

| Tuning | Lines | Gain | Verdict |
|---|---|---|---|
| Nettle's AES-GCM | 240, an interface in `protocol` and a system library | 3 to 7% of a serving thread, only with a switch | Removed by "Remove the optional Nettle cipher"; 6736049 and a8fc598 have it |
| `MemberPrefetcher` | 110 | 0.8 µs of 16, or 5%, by default | Kept. Nothing else depends on it, and it changes no state |
| `CompilerThreads` | 85 | On a shared CPU, 84% to 99.9% of a storm answered ([admission.md](saturation-detector.md#steps)) | Kept. It matters exactly when a cold tracker is overloaded |
