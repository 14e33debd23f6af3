# The redesigned tracker, measured as a whole

**Hints, flat tables, one thread for each port and the group commit together give 1.94 times dc6fd203's viewers a core. The target was 2.5.**

## Method
`tools/benchmark-trackers 0.25 110 60` on 32 idle vCPUs of an AMD EPYC: 499,088 full viewers, six real trackers, 12 shards. Each row is three runs,
alternating with three of dc6fd203. No run had a violation. The generator of 21da5f84 uses Shenandoah and takes 7 cores; dc6fd203's uses ZGC and takes 9 to 11.
Both share the machine with the trackers, so some of the gain may come from that.

| Commit | It has | Viewers a core | dc6fd203 beside it |
|---|---|---|---|
| 6b57fbc9 | [One thread for each port](serving-thread.md) | 104,223, 107,169, 104,550 | 62,033 (void: the generator lagged 2.4 s), 92,928, 94,191 |
| 21da5f84 | Also [hints](hints.md), [flat tables](flat-tables.md), the [group commit](group-commit.md) and [relays](relays.md) | 185,053, 181,663, 178,214 | 93,769, 90,365, 96,992 |

Hints, flat tables and the group commit were not timed apart on real trackers. Their own files have their gains in the simulator or in a benchmark of their part.

## Where the cores go
The median run of each commit:

| Threads | dc6fd203 | 6b57fbc9 | 21da5f84 |
|---|---|---|---|
| Serving, with sockets and cryptography | 2.92 | 2.45 | 1.48 |
| Replication: network, log and applying | 1.58 | 1.44 | 0.68 |
| Compiler | 0.14 | 0.25 | 0.32 |
| All others | 0.68 | 0.63 | 0.27 |
| All | 5.32 | 4.77 | 2.75 |
| Serving, for each datagram | 26 µs | 22 µs | 28 µs |

**An exchange became dearer.** Hints removed the cheapest ones, so refreshes rose from 19 to 43% of all, and a tick of a shard now has half as many datagrams to share its wake-up.
A replay of one shard takes only 7.5 µs an exchange, which leaves 20 µs for system calls, cryptography, codecs, wake-ups and cold caches. That split was not profiled on the final code.

## The distance to the roofline
The roofline is about 650,000 viewers a core at 2M, with 11 µs an exchange and 0.9 cores for everything else. 2.5 times at 500,000 needs 2.13 cores, which is 0.62 fewer.

| Lead | Evidence |
|---|---|
| The serving thread | 28 µs against 11 would save 0.9 cores. A void run with 2M viewers had 25 µs, so larger batches alone do not close the gap |
| The compiler | It still takes 0.3 cores in the third minute, twice as much as before. The cause is unknown |
| The tick | In the replication benchmark, 40 ms in place of 20 saved 0.3 cores. List p99 is 29 ms of the 50 allowed, and serving threads would wake less often too |

That void run, at dafa9941 with 95% protocol viewers, took 8.26 tracker cores, 6.04 of them serving. The machine was saturated, so it only shows that 400,000 viewers a core needs the serving thread's cost halved.
