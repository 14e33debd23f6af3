# Retries that do not multiply the load

## Problem
In `homes` with 2M viewers, up to 23% of all exchanges were answered `NOT_LEADER`, and after a zone's loss 9 to 12% of the needs were unanswered ([where-the-time-goes.md](where-the-time-goes.md)).

All figures below are from `sim`, where trackers run the production logic and everything else is modelled. Unless stated, a run has 3,000 or 4,000 viewers of `homes`, 40 servers, and three shards on three trackers; a zone's loss has six of each.
A counter at the simulated network classified each datagram, and delayed those to one tracker. Each figure is one run with seed 1. The machine ran other work, which `sim` does not notice.

| Observation | Cause |
|---|---|
| Replies that were 0.8 s late on one shard of three raised the total send rate 2.2 times | After 100 or 250 ms a client asked the successor, followed its hint back at once, and repeated again. It also took each late reply for a loss, which allowed more attempts |
| That lasted for 30 s | The round trip's estimate moved by a quarter of a capped sample, and a link has one sample in 10 s |
| Needs stayed unanswered for minutes after a tracker's loss | A dormant link had one attempt, at the dead leader, and tried again 20 to 40 s later. Each does so once within its 270 s |
| After a failover, the server share rose by 1 to 2 points for a minute | Not the lost heartbeats. Repeated exchanges misdated the leases' windows, so viewers saw clock errors and asked for whole slots |
| Servers expired together | An exchange is replaced after 2 s, and its late reply, with the next stamp, was ignored. See [expired-servers](bugs/expired-servers.md) |

At 2M, a dead tracker still got 1% of all datagrams 100 s after its loss, which fits the dormant links. The rest of the 9 to 12% came with the survivors' overload: about 30% of the datagrams got no reply.

## A late leader
A hint that names the silent leader shows that it is alive. A loss is then possible, but lateness is likelier and costs more. So a client:

- gives a heartbeat 800 ms and a refresh 250 ms, and keeps 100 ms only for a viewer without a source;
- waits up to 1 s after such a hint, unless it has recently lost a datagram;
- counts a loss only if a copy at the leader was answered promptly;
- raises its estimate at once to a late reply's delay, and takes the stamp of a reply that it cannot use.

| Datagrams in each 10 s, against 5,600 normally | Before | After |
|---|---|---|
| One shard's replies 0.8 s late | 12,281; 12,275; 9,315 | 7,876; 7,804; 7,364 |
| 2 s late | 12,842; 13,377; 10,897 | 9,892; 10,067; 7,521 |

These four rules were measured only together. A first version kept a fourth attempt after a hint, and learned the delay from the latest copy. It sent 10,947 and 12,087 in the second case: that attempt came just before the reply, which then looked prompt.
What remains is one datagram to the successor for each link, and one copy at the leader if the delay exceeds 1.1 to 1.8 s. Only the tracker could tell a link of the delay before its first late reply.

While the estimate is above 800 ms, no exchange replaces the pending one. With 2 s of delay, that alone took the unanswered needs from 0.52% to 0.02%. Behind a queue that also drops datagrams, they were 1.1% before and 1.7% after, and 1.2% with the last change of the next section.

## Windows through a failover and a delay
A shard takes an offer's `clock_ms` for the source's present time, and a viewer dates a new leader's first list by its first datagram. Both are wrong by the time until the retransmission. The longer timeout made that worse.

| A zone's loss; each row adds to the one above | Server share, from 3.0% to 3.1% | Exchanges without a cadence in the worst 10 s | `UNREACHABLE` reports then |
|---|---|---|---|
| The earlier release | 4.2% | 382 | 21 |
| The timeouts above | 4.8% | 762 | 142 |
| A retransmission has the current `clock_ms` | 4.7% | 949 | 27 |
| A new term's first list is dated by its arrival | **3.3%** | **5** | 27 |

An offer that waits in front of a tracker for over 400 ms misdates its source in the same way. The shard cannot ignore it, since tickets would outlast their leases if the source's clock had really stopped.
A viewer can, because a wrong window costs only a transfer. It now keeps a lease's dating through one such list. The peak server share then fell from 4.7 to 4.1% with stalls of 1.5 s in every 4 s, from 31 to 24% with 2 s of delay, and from 21 to 14% behind the queue. Most of the rest comes with the pace.

## Finding the new leader
Each expiry's sequence of datagrams was printed, as in [leader-attribution.md](leader-attribution.md).

| Change | Its gain |
|---|---|
| The first exchange in 15 s also asks the successor | Unanswered needs in each 10 s after a zone's loss: 51, 38, 23, 26 and 13 before; 13, 1, 0, 1 and 0 after |
| So does a link that polls only for the moment | With the next row: needs postponed in the first 10 s fell from 183 to 54 |
| If both were silent, the first return asks the third replica | One lost datagram had left a source unlisted for 23 s, because two returns went to the dead leader |
| After a change of leader, the return has two attempts, and the new leader three in a row | The run of [K27](bugs/K27.md) expired a source with 1 of 10 seeds. With the first half alone, 3 of 9 |
| The first hint after a long outage is followed at once | [outage-return](bugs/outage-return.md) |
| A late leader's successor gets the second attempt, also after a loss; a leader that a superseded reply has shown counts as hinted | Found in traces of slow commits. `sim` showed no clear gain from the second, and the first has only a unit test |

| Tried and dropped, uncommitted | Why |
|---|---|
| Two attempts at the return after any hint | At three times a CPU limit: 5 to 10% more datagrams, and 195 and 217 expiries against 150 and 149 |
| Following a hint for free after any 15 s of silence | It used up the return times. At three times a packet limit, 2.0% of the needs were unanswered, against 0.5% |
| Every first return at an alternate | No gain |

## Servers under loss
With two thirds of the datagrams lost for 10 minutes, a server's link fell silent for 15 s. The round trip was sampled from an exchange's first copy, so loss raised the timeout to 1.5 s. It is now sampled from the last copy.

| Of 1,000 seeds, with two shards | One replica | Three |
|---|---|---|
| Interval of 1 s | 176 before, 0 after | 382, 6 |
| Interval of 4 s | 940, 52 | 988, 236 |

At that loss, the server sends a third to two thirds more. A long interval leaves 11 s and 18 credits, so the limit remains there.

## Costs
- A failover's list p99 rose from about 0.3 s to 0.4 or 0.5 s in the worst 5 s, and sources reach the successor 0.55 s later.
- An isolated loss delays a list by 1.1 s, not 0.15 s. That is one list in 500 at the workload's loss.
- The browser bundle grew by at most 0.7 kB.

## What stands in the way
- A move or a failover still costs each active link one more datagram. A zone's loss gives 1.45 times the normal rate for 10 s. Only an announcement in advance could save it, and only for a move.
- A new leader defers a refresh until it has heard the source. In a zone's loss, 750 deferrals led to about 450 more repairs. Followers would have to know the heartbeats.
- A delay of over 3 s leaves needs unanswered, whatever the client does.
- `rollout` misses the send rate only because its normal level is that of 5% of the viewers ([rollout.md](rollout.md)). [browser-return](bugs/browser-return.md) is open.
