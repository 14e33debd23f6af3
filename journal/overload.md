# Overload of the whole process

## Problem
[Pacing](pacing.md) held in `sim`, but real trackers under a CPU quota fell to 4% of their goodput at 1.5 times their capacity ([load-3](bugs/load-3.md)). Three classes also chose refusals of their own.

## Method
Three real trackers with three shards, and the generator on two other cores, on a busy machine. One run each unless stated, so small differences mean nothing.

| Setting | What it is |
|---|---|
| Whole cores | `load/overload_on_whole_cores_keeps_goodput`. Each tracker has a core, and an agent adds CPU time to each request until 20,000 viewers are a multiple of the capacity. A discard is therefore cheaper, relative to an exchange, than it really is |
| Quota | Half of the CPU time that each tracker used before: about 0.09 cores, in periods of 20 ms |
| Busy loops | An eleventh of that time, on one core with about 50 other processes |

Each thread's CPU time and wake-ups came from `schedstat`. At 50,000 polling viewers a tracker used, in ms a second: compiler 100, serving 71, replication 85, metrics and node reports 15, other periodic tasks 20.
Only the second follows the load, and only that did the simulator charge.

## Steps
| Change | Why | Result by itself |
|---|---|---|
| `AdmissionController` decides every refusal for load | The serving thread and the runtime had their own. The shard keeps its limits on state, which need its tables | No change of behavior |
| Datagrams [wait undecrypted](serving-thread.md) | | Quota: still every leader stepped down within 35 s, and goodput was 0 |
| `SchedulingDelay` samples how late a sleeping thread wakes. Timeouts for live peers, the batch interval and periodic tasks grow with it. Serving threads get nice 5 | A starved process blamed its peers, and no pace lowered its fixed cost | Quota: no shard changed its leader in five runs, and goodput was 2 to 6% of the former rate. The control group had one election |
| Servers get every second turn of a saturated thread | They were discarded like viewers | `sim` at 11 times: no server expires; 8 did |
| Threads that lead nothing shed viewers while a leader's thread is busy and gets under 85% of its time | Lost exchanges are retried at followers. On one core, their threads took two thirds of it | Whole cores at 3 times: goodput from 58% to 82% of the capacity, unanswered needs from 9.5% to 2.2% |
| Under a quota of up to half a core, all threads move to one processor | Linux hands a quota to whichever processor asks, so the compiler got a quarter of it at any nice value. Each hop of a commit also waited for another period | Quota: goodput from 2% to 17% of the former rate |
| A copy of an exchange whose reply waits for a slow commit is not decided again | Clients repeat a list request after 100 ms | Not measured by itself |
| The round of a saturation follows the intervals that were given, and the mean capacity | Hints lengthened the intervals, and the lowest of the first estimates had set the pace | Unit tests only |
| A pace ends when the capacity has risen and the demand fits | The queue drained in real time, which took as long as the pace | Whole cores: no paced reply from 5 s after the end |

Replies also have `SO_PRIORITY` 2, so a queue with priority bands sends replication first. That was not measured.

## Results
| Whole cores | Goodput over capacity | Needs with neither an answer nor a time to return | Leader changes | Server expiries |
|---|---|---|---|---|
| 1.5 times, two runs | 95%, 95% | 0.10%, 0.13% | 1, five seconds after the end; 0 | 0 |
| 3 times, three runs | 88%, 88%, 87% | 0.93%, **1.48%**, **1.03%** | 0 | 0 |
| 10 times | 102%, since the capacity is estimated | 5.4% | 0 | 0 |

No reply had a pace 10 s after the end, but viewers keep the pace that they were given, for up to a minute. The one move probably went to the tracker whose window had cleared first, so a tracker now keeps its
overload's cost for 10 s more.

At three times, the limit of 1% is therefore **missed** in two runs of three. Most of those needs fall in the first 25 s, before every viewer has its pace ([K26](bugs/K26.md)). In the second run a pace also ended early, probably because
the lull before the first paced viewers return counted as idleness. The third run has the fix for that.

Under the quota, three runs kept 22%, 18% and 21% of the former goodput, where the test requires 25%. Beside busy loops, 16 acknowledgements a second remained of the required 55. [load-3](bugs/load-3.md) stays open for those two.

## The simulator
`process_cores` gives a simulated tracker one queue for its exchanges, 0.35 ms for each batch on each replica, and 0.035 cores of periodic tasks. The queue's length is its scheduling delay, which delays commits and heartbeats.
At half of the CPU that it needs, a tracker that ignores the delay, as dc6fd203 did, acknowledges nothing from second 20 on. With the production rules it acknowledges over 95%. The model has no compiler, so it is too kind there.

## Wrong guesses
- **Nice values would protect replication under a quota.** They are compared only within one processor.
- **Lowering the serving threads was free.** The compiler's nice value of 10 then gave it a quarter of a core, so it is now 15.
- **Late wake-ups are part of an exchange's cost.** Fewer exchanges do not shorten them, so they now count only toward the utilization.
- **A test with one shard.** The planner rightly tried the two idle trackers, and each new leader had to learn the demand again.
- **Telling a new leader its member count**, so that it can pace a whole round at once, was rejected on paper: a cold leader's first second would then pace its viewers past their stamps.

## The rules

A refusal costs about 70% of an exchange, and under a packet limit all of it, so a tracker slows its senders instead. Its capacity is the lowest of four:

| Limit | Known from |
|---|---|
| A serving thread's CPU | Its busy time for each request, waiting for a processor included |
| A packet limit in front of the socket | The received rate, once over 4% of list requests repeat a lost one. Each viewer's retries count once in 1 to 2 minutes. The estimate is dropped if a higher rate passes, or if the loss continues at a lower rate. That test paces viewers for 10 to 30 s when a loss with another cause begins, and again about every 8 minutes. The usual joins pass in an estimate's first minute, and for as long as servers report no loss |
| [A queue](hidden-queue.md) in front of the socket | 90% of the received rate, once every server's datagrams are over 200 ms late. The estimate doubles in 45 s |
| `admission_limit` | Configuration |

| Load | Response |
|---|---|
| Any | Each acknowledgement says when to [return](../docs/protocol.md#sending) if the next exchange is lost, spread so that a third of the capacity suffices. Descriptors admit about 4% more viewers each second, and at least 50; the others carry a `join_delay_ms` |
| Above 90% | Joins are delayed or refused, and so are returns from a fallback shard. A reserve admits the usual ones [for a minute](brief-overloads.md) after a fall of the capacity, and in a leader's first 25 s |
| Above 97.5% for more than a burst of 1 s | Every reply to a viewer carries `pace_ms`: the length of a virtual queue that drains at that rate. Up to 6 s, repairs still pass, and a few joins unless a crowd waits. A peer is unlisted for the part of its pace above 15 s, so a saturation begins with at most 12 s. Hints, wakes and copy orders stop. Servers are never paced. Before any pace, the interval of peers without a demand grows by up to 4 s |
| Late commits | From 2 s, every exchange is refused. After 8 s above 1 s, the shard moves to another tracker, if one is healthy |

`AdmissionController` makes these decisions. A saturated thread serves the newest datagrams first, gives servers every second turn, serves one viewer's burst last and in order, and discards those older than 3 s without decrypting them.

Replication comes before clients. Serving threads have a higher nice value, and their replies a lower priority in the network queue. If the network device drops outgoing packets, replies are held to the rate that it carries, and excess requests are discarded. A process whose threads wait for a processor also saves what no pace can:

| Wait | Response |
|---|---|
| Of a busy leader's thread, with fewer processors than serving threads | Threads that lead nothing discard most viewers' datagrams, except for 25 s after they have led |
| From 5 ms | Batches take up to 8 times as long, and periodic tasks run less often |
| From 10 ms, under a quota of up to half a core | All threads move to one processor, where their priorities apply |
| From 20 ms | Timeouts for trackers that are still running grow by up to 10 s |
