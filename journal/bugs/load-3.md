# load-3: real CPU saturation takes goodput to 0 (K18)

Status: open

Found by a model testing under load. Three trackers with 20,000 viewers shared one CPU with busy loops. With a third of their former CPU time they left 0.1% of the needs unanswered; with a fifth, 52%; with an
eleventh, about 80%, and acknowledged nothing for 45 s. They recovered within 10 s. The documented guarantee ends at three times the capacity, but the requirement of explicit answers has no such limit.

**Cause.** The Raft groups collapse, not the pacer. Within 5 s every leader steps down for lack of replies, and no election succeeds until the limit ends; with 1/23 of a CPU each, the trackers' connections
also time out. The serving, codec and socket threads then take only a third of the CPU time. Replication takes about as much, and the compiler, the collector and the control plane the rest.
In `sim`, which has no such costs, an eleventh of the CPU gives an eleventh of the goodput; but 19% of the needs are unanswered, and 8 servers expire.

**Failed attempt.** Giving replication precedence, by raising the nice value of those three threads in running trackers. One run each:

| Share of a CPU for each tracker | Nice value | Those threads' share | Acknowledgements from 5 s after the limit began |
|---|---|---|---|
| 1/14 | 0 | 33% | 0 |
| 1/14 | 10, from the start | 10% | 0 |
| 1/23 | 19, from second 15 | Almost none | 0 |

The other threads took all that was freed, and still elected no leader. So no shedding or pacing of clients can help: the trackers' fixed work exceeds their CPU.

**Second attempt: longer timeouts.** Elections repeat every 50 to 100 ms, and take a quarter of the CPU while there is no leader, so a backoff seemed promising. Its best case was measured first, with only 500 viewers
and 1/16 of a CPU for each tracker, one run each:

| `election_timeout_ms` | Acknowledgements a second, of 165 | Replication workers' share of the CPU |
|---|---|---|
| 500 | 0 after 3 s | About 25% |
| 4,000 | About 50 for 10 s, and 0 after 14 s, when the connections timed out | 2 to 7% |

So the groups collapse with almost no load and no elections. The rest of the CPU goes to about twenty periodic tasks and the threads that they wake. A fix must cut that fixed cost severalfold, which was not tried.

**Third attempt: all of it together, with larger batches.** The scheduler's counters showed that the two threads for replication I/O get a tenth of the tracker's share, and wait 270 to 400 ms for each turn.
A leader meanwhile proposes a batch every 20 ms. So it kept at most two in flight while commits took over 100 ms. The other threads' nice values were raised from outside, to 7 for serving and 14 or more for the rest.
One run each, with 4,000 viewers and 1/16 of a CPU:

| Larger batches | Replication first | `election_timeout_ms` | Acknowledgements a second from 15 s after the limit began, of 950 |
|---|---|---|---|
| No | No | 500 | 0 |
| Yes | No | 4,000 | 1 |
| Yes | Yes | 500 | 6 |
| Yes | Yes | 4,000 | 159 |

So the collapse can be avoided. But in the reproduction, at 1/20 of a CPU, all three gave 85 acknowledgements a second of the required 101, and left 75% of the needs unanswered, against 81%.
That best case would take election timeouts that grow with the scheduling delay, and priorities under which the admin API waited seconds for each turn. Both would change ordinary failovers on busy machines, so the attempt was removed.

During the collapse, the trackers still refused 1,940 of 3,560 exchanges a second as non-leaders, which the lab counts as no answer. No piece was late, because viewers asked servers directly.

**Fourth attempt: mostly fixed.** [A starved tracker now adapts](../overload.md), and trackers with a core each hold up to ten times their capacity. Two tests still fail, both at under a tenth of a core for each tracker:

| Test | Before | Now | Required |
|---|---|---|---|
| Half of the former CPU time, by a quota: share of the former goodput | 0 | 18 to 22% | 25% |
| An eleventh, beside busy loops: acknowledgements a second | 0 | 16 | 55 |

In the first, no shard changes its leader. The serving thread gets a third of the quota, and an exchange costs it twice the usual time, or more while the overload's new code paths are compiled.
In the second, the metrics, the timers and the compiler take most of each rare turn.

After the work on [brief overloads](../brief-overloads.md) and on replication's wake-ups, which did not aim at this, the second test still acknowledged nothing at 1/17 of a CPU. The first was void by generator lag.

**Tests.** The system tests `load/cpu_overload_collapses_within_promised_range` and `load/cpu_saturation_collapses_goodput`, both expected failures.
