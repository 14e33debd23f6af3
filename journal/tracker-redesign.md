# The redesigned tracker, measured as a whole

**[The release](#the-release) serves 208,600 viewers a core at 500,000 viewers, 2.30 times dc6fd203. The target was 2.5.** At 2M it is about 275,000, against a target of 400,000.
Hints, flat tables, one thread for each port and the group commit gave 1.94 of that factor.

## Method
`tools/benchmark-trackers 0.25 110 60` on 32 idle vCPUs of an AMD EPYC: 499,088 full viewers, six real trackers, 12 shards. Each row is three runs,
alternating with three of dc6fd203. No run had a violation. The generator of 21da5f84 uses Shenandoah and takes 7 cores; dc6fd203's uses ZGC and takes 9 to 11.
Both share the machine with the trackers, so some of the gain may come from that.

| Commit | It has | Viewers a core | dc6fd203 beside it |
|---|---|---|---|
| 6b57fbc9 | [One thread for each port](serving-thread.md) | 104,223, 107,169, 104,550 | 62,033 (void: the generator lagged 2.4 s), 92,928, 94,191 |
| 21da5f84 | Also [hints](hints.md), [flat tables](flat-tables.md), the [group commit](group-commit.md) and [relays](relays.md) | 185,053, 181,663, 178,214 | 93,769, 90,365, 96,992 |
| c764ea9a | Also [the compiler's options, a longer batch interval and fewer searches](serving-time.md) | 216,243, 203,973, 205,866 | 91,299, 90,699, 93,319 |
| b8d5dffc | Also a leaf's costs in one loop, and the other changes of half an hour, among them fewer control requests | 227,392, 233,200, 223,056 | None. **9368451**: 113,940, 132,380, 131,623, so 1.73 times |

The host was contended in the three runs beside c764ea9a (135 to 367 vCPU-seconds of waiting), in its own first two (80), and in the first of 9368451 (215). Earlier medians of dc6fd203 were 89,400 to 93,800, which would give 2.42 to 2.54.

Hints, flat tables and the group commit were not timed apart on real trackers. Their own files have their gains in the simulator or in a benchmark of their part.

## Where the cores go
The median run of each commit:

| Threads | dc6fd203 | 6b57fbc9 | 21da5f84 | c764ea9a | b8d5dffc |
|---|---|---|---|---|---|
| Serving, with sockets and cryptography | 2.92 | 2.45 | 1.48 | 1.33 | 1.27 |
| Replication: network, log and applying | 1.58 | 1.44 | 0.68 | 0.64 | 0.57 |
| Compiler | 0.14 | 0.25 | 0.32 | 0.17 | 0.09 |
| All others | 0.68 | 0.63 | 0.27 | 0.28 | 0.26 |
| All | 5.32 | 4.77 | 2.75 | 2.42 | 2.19 |
| Serving, for each datagram | 26 µs | 22 µs | 28 µs | 25 µs | 24.5 µs |
| List p99 | | | 29 ms | 42 ms | 45 ms |

**An exchange became dearer with hints.** They removed the cheapest ones, so refreshes rose from 19 to 43% of all, and a batch has half as many datagrams to share its wake-up.

## The later changes, each by itself
These are from one shard on three real trackers, on a busy host; [serving-time.md](serving-time.md) has the method and the losing designs.

| Change | Commit | Gain | Price |
|---|---|---|---|
| Lower thresholds for C2; less inlining | f89e3f7c | 22% of the compiler; 45% of the rest | None found. A tracker that has run for long gains nothing |
| 32 ms between batches under a moderate load | 5ceeb5d2 | A fifth of replication, measured at 30 ms | 13 ms of list p99. It does not apply at 2M |
| With two near peers, every second refresh searches | f0a179b2 | About 3% of a serving thread | A better near peer is found up to 20 s later. `homes-sample` cost 18.31% against 18.37%. **Removed** after these runs, since a viewer must get a fresh ranking about every 20 s |
| Costs loaded in short loops | 82c77df5 | About 2% of a serving thread | None |

The compiler's further fall to 0.09 cores was not isolated. The control plane's methods had been its largest part, and are now called less often.

## What stands in the way
**400,000 viewers a core at 2M is missed.** Six machines gave 270,000 at 69c42da3: 7.2 cores, 5.5 of them serving. The target needs the serving threads at about 15 µs a datagram, and they take 25. The roofline is 11, or 650,000 viewers a core.

| Obstacle | Measurement at 2M |
|---|---|
| The kernel and the JDK's cipher | 9 µs with the wake-ups. Segmentation offload needs one recipient for many datagrams, which only the generator offers. A native cipher could save at most 2 µs, for a required system library |
| The shard has no large part | 14 µs. Searches are 5.6 of them, and every shortcut that was tried saves 1 to 5% of the handling |
| Cache misses do not overlap | Three deeper prefetches gained nothing, and neither did processing in stages |
| One thread for each shard | A thread saturates at about 35,000 exchanges a second, and the busiest is at 75 to 85% in `steady`, so its batch interval cannot grow |

Even a shard that never searched would leave 21 µs. The target therefore needs fewer exchanges, and a source's 10 s and a refresh's 20 s allow only about a fifth fewer.

## With a search at every refresh
4e74f7c4 alternated with dc6fd203 by the same method: 227,929, 219,830 and 211,957 viewers a core against 90,295, 95,370 and 93,125. **That is 2.36 times, so 2.5 is missed.**
List p99 was 42 to 43 ms against 33 to 34. No run had a violation. This commit also has savings reports and revocations, whose costs were not timed apart.

## 2M viewers on one machine
`tools/benchmark-trackers 1 240 60 --protocol-viewer-share 0.95` at f9c5b9fa, on 32 idle vCPUs. Each run had 100,193 full viewers, met the gate, and was valid and without a violation. **Both targets are missed**: 400,000 viewers a core, and a list p99 of 50 ms.

| Viewers a core | List p50; p99; p99.9, ms | Refused | Datagrams a viewer and second | Cores: serving; replication; all | Generator's lag, p99 |
|---|---|---|---|---|---|
| 274,800 | 25; 101; 226 | 0.004% | 0.106 | 5.80; 1.07; 7.28 | 18 ms |
| 262,773 | 26; 759; 8,127 | 0.084% | 0.111 | 5.86; 1.15; 7.61 | 44 ms |
| 274,863 | 25; 83; 212 | 0.002% | 0.107 | 5.75; 1.08; 7.27 | 6 ms |

The cause of the tail was not isolated. It follows the generator's lag, but trackers also refused 103 to 4,588 requests as overloaded or delayed joins, so some thread was at its limit at times. One such shard alone, 37% busy, had a p99 of 36 ms.

`homes` with the same options gave **no result**: its one run had not ended at a timeout of 420 s, where `steady` takes 330, and it had used 21 cores on average.

## The checks on 722fbe0c
| Check | Result |
|---|---|
| `packet-limit` in `sim`, seed 3601, with cuts of 10, 20 and 60 s | Gate met. The worst 5 s had 0.285, 0.297 and 0.285 datagrams a viewer and second, and the server share rose by 0.1, 0.5 and 0.7 points |
| `zone-faults`, `tracker-failure` and `quorum-loss` in `sim`, scale 0.02, seed 3601 | Gate met, with 1.08, 1.07 and 1.39 times the send rate beyond the allowance |
| `tracker-outage`, likewise | **Gate missed**: [outage-return](bugs/outage-return.md) |
| `fault-base`, 3,000 seeds from 3600001; `fault-loaded`, 200 from 3610001 | None failed |
| `model/check` | All 7 models hold, and all 36 without a safety rule fail |
| Memory: `tools/benchmark-shard replay` of `shard-sample`, at f9c5b9fa | The leader has 172.6 MB and each replica's table 23.0, which is 1,450 bytes a viewer. That is 43% of the 3,380 [before the flat tables](flat-tables.md), which were not measured again |

The delivery cost of hints was not measured again, and no later change of this work alters a ranking.

## The release
1a605008 alternated with dc6fd203 by the same method. Each of its runs met the gate, without a violation, and had 0.102 datagrams a viewer and second. **It is 2.30 times, so 2.5 is missed.**

| Commit | Viewers a core | List p99, ms |
|---|---|---|
| **1a605008** | 208,562, 198,247, 210,128 | 48, 48, 48 |
| dc6fd203 | 90,730, 94,641, 87,935 | 36, 32, 35 |
| **1a605008**, in a second comparison | 209,217, 230,614, 218,802 | 48, 47, 47 |
| 9368451 beside it, so **1.73 times** | 109,724 (on a contended host), 131,762, 126,770 | 37, 30, 29 |

The six runs span 198,000 to 231,000, which contains 4e74f7c4's 212,000 to 228,000. Those two commits did not alternate, so neither a gain nor a regression can be told from the host.
The serving threads took 1.35 to 1.55 cores, or 27 to 31 µs a datagram, against b8d5dffc's 24.5 in one run. Replication took 0.47 to 0.55 cores against 0.57.
**[The longer batch interval](serving-time.md#the-whole-process) shows no gain in the whole**, and took list p99 from 42 to 48 ms.
