# A queue in front of the socket

## Problem
With 2M viewers in `homes`, 9 to 12% of the needs stayed unanswered after a zone's loss, while half of the vCPUs idled and few replies were paced.
`cpu_limit` and `packet_limit` did not reproduce that: at twice either limit, `sim` paced its viewers within 30 s. The machines' packets crossed a tunnel that [queues for seconds](busy-moves.md) instead of dropping.

`packet_queue` models that queue, and `throttle_tracker` a dip of the capacity. With a queue of 3 s and trackers at 62% of their limit, one dip doubled the send rate for good: 24 to 35% of the needs were unanswered, and servers sent half of the bytes.
Clients repeated what was late, which kept the queue full. The tracker saw nothing, because its thread kept up, and the [loss estimator](return-times.md) ignores a retry whose first copy arrived.

## Method
`sim`, `homes` with 5,000 viewers on three trackers and shards, 140 s, `packet_limit: 1.6`, one run each. Single runs of this size differ widely, so only large differences count. None of this ran behind a real queue by itself.

| Name | Capacity |
|---|---|
| Steal | Every 1 to 6 s, a new share of 40 to 90% |
| Bursts | Four dips of 1 to 6 s, to 10 to 40% |
| Lasting | 80% of the demand for 70 s |

## Design
Every offer carries its sender's clock. `TransitMeter` keeps each server's lowest offset, with the protocol's 4% of drift, and the excess is the delay on the way in. Late commits and late replies do not change it.
If every server is over 200 ms late for 300 ms, `QueueLimitEstimator` takes 90% of the received rate as the limit, and viewers get a pace of a whole round at once. The limit doubles in 45 s, and ends as soon as 30% more passes.

| Needs unanswered in the worst 10 s | Steal, two seeds | Bursts | Lasting |
|---|---|---|---|
| Clients that wait for a late leader, without this signal | 15%, 24% | 0.5% | 41% |
| With it | 0.1%, 0.1% | 0.3% | 42% |
| After other changes to the shard, with a pace that also grows by half of the delay each second, and a doubling in 40 s | 0.1%, 6% | 16% | 39%, 33% |
| The same with 80 s | 0.8%, 5% | 16% | 33%, 27% |

With the earlier clients the signal alone gained nothing. They filled the queue before a pace could act, and a reply that is 3 s late delivers no pace.

## What failed
| Attempt | Result |
|---|---|
| Requiring 2% of retries as confirmation | Clients that wait longer delayed the detection by 10 s. Viewers' echoes, which bound their own delay, now contradict a delay that only servers have. That was [not enough](bugs/server-delay-overload.md) |
| Sampling at followers too | They get only late copies, so each election looked like a queue |
| Letting retries start a queue | Under a policer, eight retransmissions in a row are common. Two tests of packet limits failed |
| A pace that grows by the whole delay each second, up to 60 s | Lasting: 21%. But the server share stayed above 45% for 30 s after the end |
| A doubling time of 10 to 90 s that adapts to recurrences | No better than a constant |

## What stands in the way
A lasting shortage behind such a queue is **not** controlled: the first episode ends, but the next test of the limit fills the queue again. A pace acts 5 to 10 s after it is given, and a queue of 3 s fills in less.
Above a delay of 1 s, a tracker still received 1.5 times the exchanges that it had scheduled. `admission_limit` below the device's rate avoids all of this.

A delay also misaligns the windows of leases: after a burst, 9% of the transfers were refused, and the server share stayed above 17% for a minute.
