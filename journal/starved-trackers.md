# Trackers on starved machines

## Problem
With 2M viewers, machines with 45 to 60% steal kept their shards for two minutes while they refused joins, and then led nothing for ten. Each of the run's 35 planned moves redirected a whole shard.

| Symptom | Cause |
|---|---|
| Two minutes | A shard with over 8% joins never moved, and no tracker took a shard within a minute of such joins. During the initial joins, that is every shard and every tracker |
| No target | The prediction scaled a target's busiest thread by its whole rate, as if its threads shared one processor. A tracker with two threads at 48% was no target for one at 90% |
| Ten minutes | Nothing measured a tracker that led nothing, so the cost of its last overload could only expire |
| Wrong successors | Threads without a shard report the use of the packet limit, which was added to the cost of an exchange |

## Design
One prediction now serves moves for load, moves for equal counts and successors: **the shard's demand times the target's cost of an exchange**, as a share of a thread. Before, moves for counts used the source's cost.

| Part | Rule |
|---|---|
| The cost | The target's current one, or the median if it is nearly idle; at least that of its last overload |
| Joins | Raise the demand by their excess over the median shard's, so a crowd on one shard still stays |
| The last overload | After 30 s, its cost is scaled by the machine's speed then over its speed now, or dropped if the remaining shards are cheap again. Each failed retry waits four times as long. If neither explains it, it lasts 10 minutes as before |
| Speed | The share of runnable time that steal and the run queue leave, from `/proc`. A follower's replication is enough to measure it |
| A machine below 70% of the median speed, by steal over 20 s | Gets no optional shard, and is no successor if another can be |

I did not replace the planners with one optimizer. Equal counts stand for the packet rate, whose limit is unknown until it has been exceeded, and no measure of threads shows that.

## The first version lost at 2M
a3c85e69 had no rule for steal, retried after 10 s, and moved any thread at 90% at once. `homes-zone-12` with it, and with other changes, refused 0.003% of list requests, but had 25 planned moves in 450 s.

| Observation | Change |
|---|---|
| A tracker with 40% steal throughout got a shard three times for equal counts. It stalled and lost elections at 65 to 75% busy, so it was never overloaded. Idle, it ran for 18 to 30% of its runnable time, and most others for 55 to 90% | The rule for steal (21e3e54d) |
| A shard went to a tracker with 35 to 58% steal twice within 30 s | The wait of 30 s (21e3e54d) |
| A swap was followed by five moves in 31 s, off trackers that paced viewers with little steal and threads under 50% busy. Probably each move's redirects looked like a packet limit | Busy shards are never swapped. The packet limit of a healthy tracker with at most 1.5 times the mean count must last 20 s (0bf8798f) |
| Shards went back and forth between healthy trackers, probably in chains whose last tracker kept losing its shard | A chain of busy shards must start at a tracker above the even count (0bf8798f) |

Without swaps, a zone's loss can leave a survivor four shards instead of three. Survivors with four carried 63,000 exchanges a second in that run, at under 60% of a thread.
The log now gives each move's reason; the reasons above were inferred from the metrics.

## The second run at 2M
With all of those changes and others, on other machines, `homes-zone-12` had 14 planned moves in its 450 s: eight for load, and six for equal counts. Two restarted or paused trackers with over 30% steal got no shard back before the zone's loss, as intended.
It still missed the gate, 30 to 50 s after the zone's loss, when a survivor with three shards had 41 to 50% steal, and one of them lost its quorum of two for 4 s. Another moved exactly 20 s after a move for equal counts to the same target, so it had probably waited for that target to settle.
An overloaded shard no longer waits for a target with fewer shards than the mean. Only `BusyMoveTest` shows that.

That chain also took a shard from a survivor with four, at 40% of a thread, and passed through two machines with about 20 to 40% steal. Whether it helped is doubtful, but the rule on steal did not exclude them.
I tried a wait of 60 s instead of 20 for such moves while a tracker is down ("Balance busy shards only a minute after a failure", f726f874; removed by "Remove the longer wait for balancing after a failure", 5cd21d68).
Three tests of `LoadPlacementTest` expect even counts 30 s after a loss, and nothing had measured a gain.

## Results
`StarvedNodeTest` runs the real planners on a model of 12 trackers and 24 shards at 42% of a thread, one of them at 40% of its speed.

| | Before, from the rules | After, as the test bounds it |
|---|---|---|
| Both shards have left | 10 s; never during joins | 12 s, also during joins |
| It is a successor again, after its recovery | 10 minutes after the overload | 20 s |
| It leads two shards again | Later still | 60 s |

### On real trackers
Three trackers on one core each, six shards, 6,000 modelled viewers, and 200 µs added to each request. Five busy loops shared one tracker's core from second 15 to second 60. One valid run each, on a busy machine; the second build has other changes too.

| | 92c502a9 | d909f71f |
|---|---|---|
| Its shards left at second | 33, came back at 38, and left at 50 and 56 | 24 and 31 |
| They returned at second | Not by the end, at 124 | 61 and 66 |
| List p99 in the worst 5 s | 18 s | 4.0 s |
| Refused list requests | 68 | 0 |

Earlier runs with 450 µs, most of them void because the generator lagged, overloaded every tracker at the start. There the new planners were **worse**: the first shard left after 44 s or never, against 22 s. Their logs showed two faults, both changed in d909f71f; that load was not run again.

- The wait of 30 s also applied to a tracker that carried its former rate easily again, so a brief overload of all barred every target. That takes 10 s again.
- A new leader reports no rate for a second, so its shard seemed to fit the tracker that it had just left, and went back.

## What remains
- A long pace inflates the estimate of a shard's demand, by several times in those runs. A shard that has not left in the first seconds may then find no target.
- A machine under a CPU quota is fast while it leads nothing, so it is retried after 30 s, 2 minutes and 8 minutes. Each retry overloads one shard for about 5 s.
- A starved tracker keeps a shard that it can carry, and may lose it by an election instead.
- A shard can move only to its two followers.
