# Absorbing a slow second

## Problem
On virtual machines, capacity dips for seconds. The [pacer](pacing.md) answered each dip as a lasting overload: it reserved a round at the dip's capacity, up to 40 s, and refused every join.
No pace can be taken back, so one slow second unlisted peers for half a minute. Joins are 1.5% of the exchanges, so refusing them saved nothing, and the gate allows 0.1% of refusals.

## Steps
`sim`, the [same dips](hidden-queue.md#method) with `cpu_limit: 1.6`, one run each. The first two rows ran together with 8,000 viewers, but each affects only its own columns.

| Change | Gain by itself |
|---|---|
| For the first 0.7 rounds of a saturation, its pace is at most 10 s (now 12 s, which a test of polling viewers needs) | Bursts: peers' time unlisted from 9.2% to 0.05%, and the worst server share from 20.9% to 8.9%; normal is 6.6% |
| The join reserve also applies while the demand fits a thread's best 5 s of the last minute | Refused list requests: bursts from 0.43% to 0, steal from 0.85% to 0.03%, lasting from 0.79% to 0.06% |
| It also applies and refills in a new leader's first 25 s | A unit test only |
| No wake and no copy order while the pacer has a queue | At twice the capacity, 2% fewer datagrams, and 12.5% of the replies paced for 16.5%. Three shards have few woken links |
| The loss sample excludes a copy of the same exchange for 3 s, not 0.7 s | Refusals under steal behind a queue from 0.16% to 0, together with a slower probe |
| Only a fall of the members' rate to a quarter, not a half, is an outage | After 65% of the viewers left, refusals in the next 70 s fell by half |

With 2M viewers, the first two changes and those to clients and placement took refusals from 6.9% to 0.003%, in a run that was void by generator lag.

**Costs.** At twice the capacity, the worst 10 s have 3.8% of the needs unanswered, not 2.8%. A crowd that arrives within a minute of a fall of the capacity overshoots by what the reserve holds. That made [K15](bugs/K15.md) more frequent until its last cause was fixed.

## One simpler controller
"Pace from a calendar of the returns that were handed out" (06d08ee1, removed by 3460e08f) replaced the virtual queue and its five special cases. The tracker counts the returns that it has scheduled in each quarter of a second,
predicts its backlog from them, and gives each reply the first free time. It still needed the estimators of the capacity. Figures are the needs without a reply in 3 s, with 5,000 viewers.

| | CPU, lasting | CPU, twice the capacity | Queue, steal | Queue, lasting |
|---|---|---|---|---|
| Virtual queue | 0.4% | 5.1% | 0.1 to 4.9% | 11% |
| Calendar, one pace for all | 4.7% | 5.5% | 0.1%, 0.1% | 13%, 22% |
| Calendar, a time for each interval | 0.7% | 4.4% | 6.5% | 12% |

With one pace, polling viewers filled the first gap while the sources' intervals of 10 s piled up behind it, and the load oscillated. With a time for each interval it was level with the virtual queue, but the shard would have had to ask for the pace after choosing the interval.
It did not run the overload tests.

Also without gain, and not committed: a pace of at most 6 s for viewers whose interval exceeds the queue, so that they can still ask for a repair. The server share was the same within 0.3 points under a CPU limit.

## Twice the capacity
`homes-twice-viewers` and `homes-twice-crowd` in `sim`, with 90% protocol viewers, one run each. The CPU rows replace `packet_limit` by `cpu_limit`. The capacity is the goodput of the overload's last 30 s.

| Demand | Limit | Goodput: mean; worst 10 s | Unanswered in the worst 10 s | Paced or unanswered 30 s after the demand fits | Last refusal after it fits |
|---|---|---|---|---|---|
| More viewers | Packets | 88%; **64%** | 6.4% | None | 50 s |
| | CPU | 93%; **78%** | 4.8% | None | Over 70 s |
| One crowd | Packets | 83%; **57%** | 21% | None | 20 s |
| | CPU | 92%; 81% | 10% | None | 20 s |

The worst seconds follow the arrival, and 92c502a9 had the same under the packet limit: 63% and 54%. Descriptors admit 4 to 5% more viewers a second, and a new viewer of `homes` also probes its NAT and registers its cached titles, so the limit is passed before it is known.
A slower growth would delay every mass start and the reference crowd, and was not tried. The late refusals are join delays of viewers that were still waiting.

Real trackers with a core each, at twice their CPU capacity (`load/overload_on_whole_cores_keeps_goodput` with a factor of 2, `steady`, one run): a goodput of 93%, 0.72% unanswered, and no pace 10 s after the end.
