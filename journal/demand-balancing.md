# Placing titles by demand

## Problem
With 2M viewers in `homes` on 24 shards, shard 23 refused 2,000 to 18,000 exchanges a second for nine minutes, at 100,000 viewers. It is the home of the most popular title (179,000 viewers), and also has 74,000 viewers of smaller ones.

The planners counted admitted viewers and admitted joins. A shard that refuses joins therefore looked small, kept its titles, and attracted new partitions. A crowd that its home shard refused was not seen at all.

That was a real fault, but **not the whole cause**: the shard's heap share was also [full of cached holders](bugs/saturated-shard.md), which `sim` does not model. I considered the heap, estimated its limit at 600,000 members, and dropped the idea because two other shards had more members in `sim`. The limit was 518,000.

## The measure
`ShardDemand` gives each shard one size, in viewers of the mean cost.

| Input | Why |
|---|---|
| Its exchanges a second, as they would be without a pace | They include refusals, redirects and peers without a demand, and do not depend on the machine. In `sim`, shards differed by about a fifth in exchanges for each viewer. A new leader's rate is right at once, while its viewers are understated for 20 s |
| Its thread's utilization, above 60% and above the median | Such a shard counts as that much larger, and is no target. Below that, utilization mostly shows steal and batching |
| Refused joins, by title, each for its retry time | They are the viewers that wait. A shard that refuses 1% counts as 90% busy, even if only its heap is full |

CPU time alone was rejected on paper: on machines with 4 to 58% steal, it would move titles to follow passing steal, where one move of a leader does more.

`ShardBalancer` now moves partitions as well as whole titles, several in one round, after 20 s instead of up to 60. Both shards then rest for 45 s.
Reports name 16 titles instead of 8, but carry sample keys only for titles that could be split.

## Results
`sim`, `homes` at a twentieth of its size on 12 trackers and 24 shards, seed 7102, one run each. The size thresholds were divided by 20, an exchange cost 750 µs, and shard 23's tracker had 30% of its speed during the initial joins. The crowd of the reference workload followed. `sim` moves no leader for load.

| | Before | With d971d5b8 |
|---|---|---|
| List requests refused, from 75 s after the slowness had ended | 24.1% | 0.19% |
| Shard 23's refusals for overload in the last 30 s | 26,320 | 0 |
| Delivery cost; without the slowness or the crowd it was 50.3% on another seed | 75% | 51.3% |

`homes-sample` with splits on, seed 11, no overload: the delivery cost was 16.00% before and 16.02% after, with the same datagrams.

## What the run at 2M changed
| Observation | Change |
|---|---|
| About 25 titles moved during the initial joins, between threads that were 35 to 50% busy. Each move leaves its holders' records behind for 330 s | The first version moved titles from any shard above 25% busy. A shard must now be above 60%, or as large as 100,000 viewers (21e3e54d). Not run at 2M by itself |

## Smaller changes
**Moved viewers are no growth** (73c671f9). A partition of 10,000 viewers that moves within 20 s shows 500 joins a second, which predicted 30,000 more and divided it again. `MovingViewers` subtracts them.
Only `SplitPlannerTest` shows the gain: in `homes-sample`, all splits come while the swarms are still small, and the run was identical.

**The join delay of a split title.** Descriptors applied the home shard's join rate to the whole title, so a home that was busy or had a new leader delayed a crowd that twenty other shards could take.
`/v1/join-rates` now names each split title's shards.

| Rate of a split title | Result |
|---|---|
| The sum of its shards', up to four times their mean (d30633be) | One of `FaultScheduleTest`'s schedules with a crowd, on three shards, ended in a lasting overload. Shards of one tracker each offer all of its spare capacity |
| The same, counting three shards as one (9694660f) | The same schedule failed |
| The lower quartile, up to four times (c9f8cc3a) | It failed too, although this admits less than the home's rate does. So that schedule is probably sensitive to any change, as [K15](bugs/K15.md) is; I did not trace it |
| **That, but the home's rate for a title on up to six shards that include it** (a793d606) | Small clusters behave as before. Only `JoinLimiterTest` shows the gain |

## What remains
- A shard with only small titles can shed little: in `ShardBalancerTest`, one at 88% of its thread ends at 73%. Its leader must move instead.
- A viewer that was redirected to a full shard waits there even if its partition has moved on, since it may not be redirected twice.
- No size counts a shard's heap until it refuses joins.
