# Where a serving thread's time goes

**A datagram takes 26 to 31 µs against a floor of 11, and no part has more than a sixth of that.** Doing less helped. Reordering the same work did not.

## The profile
async-profiler 4.1 with kernel frames, at 9fb4fcece, on real trackers with modelled viewers. Each column is one run. The thread's CPU time is from `schedstat`, and the parts are shares of its samples.

- **500,000:** one of that size's 12 shards (`shard-sample --scale 0.25`), 4,500 datagrams a second. Three trackers and the generator shared 4 vCPUs of a busy Xeon host, on loopback.
- **2M:** all 12 shards on six EPYC machines, 17,500 datagrams a second each; see [the whole cluster's time](where-the-time-goes.md).

| µs a datagram | 500,000 | 2M | Floor, and its basis |
|---|---|---|---|
| System calls: entry, headers, copies | 1.4 | 1.3 | 4.5 for these three: a small program with `recvmmsg` and `sendmmsg` |
| Kernel's UDP and IP, receive; send | 0.8; 2.0 | 0.7; 2.4 | |
| Loopback delivery, or the virtual device | 1.7 | 1.2 | |
| Wake-ups | 1.0 | 0.8 | 0.8 and 0.2: two of 38 µs for each batch |
| AES-GCM and HMAC | 3.8 | 2.6 | 1.6: the JDK in a loop. 0.6 with Nettle |
| Codecs | 1.9 | 1.5 | 0.4, an estimate |
| Searches for a viewer that has a source | 4.0 | 4.2 | About 4 for all that follows: a synthetic flat shard without ranking rules. A replay of the real one takes 7.9 |
| Other searches of an exchange | 1.0 | 1.2 | |
| The shard's own searches, for hints | 0.6 | 0.2 | |
| Choosing and writing a list | 2.9 | 2.4 | |
| Sessions, holdings, reports, retention, intervals | 5.2 | 4.5 | |
| Prefetching of rows | 0.6 | 0.9 | |
| Timers | 0.4 | 0.3 | |
| Encoding and proposing the log | 0.5 | 0.1 | |
| Queue, grants, admission, metrics, control calls | 3.2 | 2.0 | |
| **All** | **30.9** | **26.5** | **11** |

At 2M, a batch is four times as large, which dilutes the fixed parts, and searches miss the caches more often. Judging by the samples that pile up behind single loads, cache misses are about a quarter of the thread at both sizes.
At 500,000, the first datagram after a wake-up took 58 µs to handle, the fourth 27, and the hundredth 17.5, so cold caches after the sleep are about a tenth.
A list took 14 ms at the median and 25 to 31 ms at p99. The thread was idle for 86% of the time, so that is mostly the wait for its next batch.

## The compiler
It took 0.21 cores of those three trackers in their second and third minutes. There was no loop of deoptimizations, but two causes:

- C2 takes a method after 5,000 calls. Raft's methods run 35 to 100 times a second, and the control plane's 5 to 30 times, so they reach that count from the first minute to the tenth.
- A rare branch that is taken for the first time, such as the first expiry of a member, discards a compiled method with all that it has inlined. A leader had about 70 deoptimizations a minute.

| Options, one run each | Compiler, cores | Kernel's share of the serving thread |
|---|---|---|
| Default | 0.217, 0.205 | 21% |
| A quarter of the thresholds | 0.165, 0.161 | 21% |
| **And less inlining** | 0.093, 0.081 | 21% |
| A quarter of the thresholds, `InlineSmallCode=1000`, and no speculation (`PerMethodTrapLimit=0`) | 0.108 | 16%: the Java code was about 40% slower. Measured with `perf` |

Lower thresholds move work out of the benchmark's window, and a tracker that has run for an hour gains nothing from either option. The [ahead-of-time cache](warm-start.md#the-ahead-of-time-cache) stores no code, so it would only move the work too.

## Changes to the thread
The host's speed varied by more than any gain. So a throwaway build drew all switches at random for each batch, in one real leader, and timed the handling of 2,000 to 4,400 batches: three quarters of the thread.
The standard error is 0.4 to 0.5 points, and a switch without effect read +0.1%.

| Change | Handling time | Verdict |
|---|---|---|
| With two near peers, only every second refresh searches | −4.4%, −5.4%. The random switch overstates this by a third | Removed after f0a179b2: a playing viewer must get a fresh ranking about every 20 s |
| A leaf is scanned without branches, and its costs are loaded in one short loop | −1.5% | **Kept** |
| The same loop for the costs of a title's sites | −0.9% | **Kept** |
| No metrics at all | −1.2% | The ISP matrix is now reused, and zeros are not added; not timed |
| The only near peer also skips every second search | −1.9% | No. Its deep lead would outlast the shortage |
| A search stops after 32 or 24 ranges, not 64 | −1.3%; −3.9% before the first row | No. With 24, map cost rose by 0.35% |
| Servers are no second choice | −2.0% | No. A viewer near a server would never yield its peer |
| Only costly sources claim | −0.8% | No |
| Open 64 datagrams, then decide, then seal, with 64 ciphers | +1.6% (error 1.5); −0.4% for the sealing | Lost |
| Prefetch every lease with its source; the swarm's objects | +0.3%; +0.4% | Lost |
| Descend all tries of a group together, and prefetch two leaves and their costs | +1.5% | Lost |
| Without the existing prefetch | +2.4% | It stays |
| Allocate 2.3 KB more, as the cipher does | +2.3% | So all allocation is under 5% |

The losing designs are in db7c752d, and the next commit removes them.

`homes-sample`, seed 11, 120 s: delivery cost was 18.62% before, 18.61% when every near peer skipped, and 18.68% with the shorter search and without servers too. Skipping raised the map cost of a byte by 0.4%.
Over the full 240 s, the kept rule had 18.31% against 18.37%, and the same map cost.

In `fault-loaded`, seeds 100001 to 100210, no schedule failed without that rule. With it, 100013 and 100067 ended in a lasting overload ([K15](bugs/K15.md)), and none had a violation.
An unrelated change of ranking failed 100067 too, and the simulator charges the same CPU time either way, so I take it for chance.

**The batch interval** became 32 ms while a thread is under a quarter busy. At 30 ms, and with the lower thresholds, replication's threads took 0.102 cores in place of 0.127, and list p99 on that busy host was 43 ms in place of 25 to 31.
A thread at 2M is over 40% busy, and a longer interval would break the p99 of 50 ms, so it keeps 20 ms. Threads with different intervals do not share their ticks, which was not measured.

## The whole process
A second search covered every thread of f9c5b9fa. Three real trackers had one shard of 167,000 viewers and 3,000 servers, on 4 vCPUs of the busy Xeon host. async-profiler took 22,310 samples in 38 s. The serving thread took 22 µs a datagram.

| Share of the processes | Part | Its largest parts |
|---|---|---|
| 60% | Serving | Of the thread: system calls 20%, searches of the tries 15%, the JDK's AES-GCM 12% |
| 19% | Replication: event loop 9, log 7, applying 3 | Sockets, TLS, the sync. Six wake-ups of event loops and four of log threads for each entry |
| 7% | Compiler | Register allocation 21%; loop optimizations only 9% |
| 6% | The fleet's description, for the lab's status request every 2 s and for the registry | JSON for each server from each leader, at about 11 µs |
| 8% | All other timers, pollers and control requests | None above 1%. Savings reports are 0.8%, within the first row |

| Change | Gain by itself | Verdict |
|---|---|---|
| 36 ms between batches in place of 32, and only below 20% busy (74fa006a) | `replication/benchmark load 12 32,8000 36,9000`, alternating, without the first pair: 0.433, 0.446, 0.421 and 0.405 cores against 0.413, 0.424, 0.403 and 0.386. That is 5% of replication, or 1% of the trackers | **Kept**, for 4 ms of list p99. It does not apply at 2M |
| A status parses only the registry entries of servers that no shard knows, and a server's title count is cached (722fbe0c) | The parsing was 0.7% of the samples, and the counting under 0.2%. Not timed | **Kept** |
| Amazon Corretto Crypto Provider 2.5 (AWS-LC), which bundles its native library | Opening 200 bytes and sealing 130 under a new key, in alternating loops: 2.39, 1.67 and 1.70 µs against the JDK's 1.99, 2.02 and 1.69 | Lost. Netty's tcnative offers TLS but no AEAD call, and [Nettle](serving-thread.md#cipher) needs a system library |
| The JVM's default inlining | −1% in `tools/benchmark-shard replay`, where equal builds differ by up to 1.5% | No gain, and twice the compiler's work |
| No unrolling; no safepoints in counted loops; both; five rounds of loop optimization; AVX2 only | +0.2%; −0.2%; −2.6% and 0.0%; −2.5% and −1.7%; −0.1% | Within the noise |
| Still less inlining | 35% less C2 time, and a replay 4% slower | Lost |
| Touch a candidate's whole row; also its leaf's lines; also the owners and the sibling leaf | +0.6%; +0.8%; +1.6% and −2.5% | Lost. The digests were equal. These few lines were not committed |
| A binary form of the fleet's sample | At most 1%, by the profile | Not built: a rolling upgrade would need both forms |
| JRaft's heartbeat and election timers | 0.05 cores, or 2% at 500,000 | Not built: failure detection depends on them |

I expected the interval to save a ninth of replication, like its share of the entries. Timers and bytes do not fall with it, so it saved half of that.

## Wrong guesses
- I expected the shared caches to be cold after each sleep, and that to explain why a real shard takes nearly twice its replay's time. It explains a tenth.
- I expected stages to keep each part's code in the instruction cache. The thread runs over 350 KB of code, and the order made no difference.
- I expected prefetching to remove most misses. A dependent load takes 150 ns here, and an independent one 9 ns, but **35 ns if 40 other instructions follow it**, since few then fit in the processor's window.
  A loop that finds its addresses through Java objects has that many, and also fetches lines that are never used. Only loops of a few instructions gained.
