# Placement by zone and load

## Problem
Replicas and leaders were placed by count alone. With 1M viewers on 6 trackers, one survivor of a power loss won both of the dead tracker's elections, which doubled
its load and began a collapse. Nothing kept a shard's three replicas out of one rack, and a slow tracker kept its share of the shards for good.

## Zones
A zone outranks the replica count in the one comparator that founding, repair and balancing share.

| Option for a tracker without `zone` | Verdict |
|---|---|
| All such trackers share one zone | While zones are rolled out, the first tracker to get one would attract a replica of every group. Not built |
| Each is a zone of its own | Chosen. Only two equal names conflict, so nothing moves until that is known |

The control group is founded on the three lowest seeds, before any zone is known, and moves afterwards like any other group.

## Who takes over
| Option | Verdict |
|---|---|
| Rebalance at once after the election | A second leader change, at the worst moment. Not built |
| JRaft's election priorities | They are part of the peer id, so a change is a change of members, and a lower priority waits whole timeouts. Not built |
| The controller sends hints with its poll | A new control leader or a restarted tracker has none, and clients never learn them. Not built |
| **Successors in the layout** | Chosen. They outlast the control leader, order the clients' routes, and tell a replica to [prepare](failover.md#a-faster-failover) |

`SuccessorPlanner` minimizes the survivors' squared loads over the loss of each tracker and each zone. I expected that to suffice. It does for a tracker, but a zone's four shards
can all lack a follower on one survivor, and then no choice of successors helps. `SwapPlanner` therefore exchanges two leaders where that gives a zone's shards more distinct followers.
Both transfers start together, because the count balancer would undo the first half alone.

The most shards on one survivor, in a model with the real planners, equal shards, three zones and 200 random outcomes of the first elections (10 for 48 trackers):

| Trackers, shards | Lost | Optimum | Random winner | Successors | Successors and swaps |
|---|---|---|---|---|---|
| 6, 12 | A tracker | 3 | 4 in 19% | 3 | 3 |
| 6, 12 | A zone | 3 | 4 to 6 in 87% | 4 in 10% | 3 |
| 6, 24 | A tracker | 5 | 6 to 8 in 88% | 6 in 57% | 6 in 52% |
| 6, 24 | A zone | 6 | 7 to 10 in 95% | 7 in 11% | 7 in 1% |
| 12, 24 | A zone | 3 | 4 to 6 in 99% | 4 in 49% | 4 in 13% |
| 48, 96 | A zone | 3 | 4 to 6 | 4 | 4 |

A cluster makes about two swaps after its founding. Planning takes 1 ms for 12 shards and 75 ms for 96, twice a second. A further tie-break against repeating a set of three hosts
changed no figure, and was dropped.

Wrong guess: a threshold of a quarter of a shard would keep successors stable. Under an irregular generator, one-second viewer counts changed them 38 times in 45 s, and each change makes a replica load a shard.
The planner now reads 10 s means, and runs every 15 s unless a successor cannot lead.

## Load
[starved-trackers.md](starved-trackers.md) has since replaced the rules for crowds, for retries and for the prediction.

Counts stay the first goal, because the split planner evens out the shards and a tracker's packet rate follows their number. Measured load overrides them in two ways.

- A thread that is at least 80% busy, or paced, in 5 of 10 samples gives up one shard, to a replica that is predicted to be 20 points lower.
- No balancing move may put a thread above both 60% and its source's load plus 10 points. The gap between 10 and 20 keeps a shard from returning.

| Problem | Rule |
|---|---|
| A slow tracker looks idle once its shards have left, so the count balancer would return them 20 s later | It reports the cost of an exchange in its last overload for 10 minutes, and twice as long after each failed retry. Keeping that in its report leaves the planners without state, so any tracker can compute `is_balanced` |
| A cold JVM or a passing neighbour would be excluded for as long | The cost is dropped when the tracker serves its former rate below 60% |
| A crowd of joins costs more for each exchange than the target's heartbeats, so any target looks better | A shard with over 8% joins stays. The split planner deals with it |
| The limit may be a thread or the machine's packet rate | The prediction is the worse of both |

Wrong guess: choosing the target with the lowest predicted load sent both of a slow tracker's shards to the same survivor, since a third shard adds a smaller share than a second.
The count balancer then made a third move. The target is now the least busy of those that qualify.

`LoadPlacementTest` closes the loop in a model: a tracker that is three times slower loses both shards in two moves, and costs two more at each retry.

The first version needed 10 overloaded samples in a row, 20 s since any election and under 2% joins, and chose successors by viewers alone. With 1M viewers on separate machines, a tracker that needed 1.4 times the CPU
of the others inherited a shard in a crowd and saturated. Its first shard moved 49 s after the power loss, and list p99 was 2 to 12 s meanwhile. A second shard left 5 s later, on samples from before the first move, and the
count balancer then sent it another. The logs do not show which condition delayed the move, so all three were relaxed. A change of shards now discards all of a tracker's samples, and successors are weighted by CPU time for each exchange.

## A leader that gives no lists
| Fault | Detection | Why there |
|---|---|---|
| It cannot obtain the map | It has lacked a committed version for 5 s | A shorter wait would move leaders at every full-size push, which takes 3.6 s |
| Clients cannot reach it | Its shards get under 0.02 exchanges a second for each member for 3 s, while another tracker has been busy for 3 s | A leader that handed over by itself would get its shards back from the balancer, and cannot tell its own isolation from everyone's |

All of its shards move at once. An isolated tracker gets no exchanges while it leads nothing, so only a retry can show that it is reachable again: after 2 minutes, then 4, and so on.

## Adding shards
Rendezvous hashing moves only the titles that the new shards take, and viewers already follow a redirect at their next refresh. Two things were missing.

- Servers register only with shards that the directory names, but the directory's length also decides the hashing. So trackers keep hashing over the old shards while they announce the new ones,
  and redirect the joins that clients send there too early. The wire format is unchanged.
- A viewer that moves sends to two shards for up to 45 s, so moving half of them at once would exceed 1.5 times the normal rate. Activating one shard at a time would move 67% of the titles
  to get from 12 to 24, some of them twice, where 50% must. Instead a tenth of the titles, by hash, switches to the new count every 15 s.

With 40,000 modelled viewers on 3 trackers, growing from 3 to 6 shards made no piece late and violated no promise. The busiest 5 s had 1.22 times the normal rate, and the server share stayed within 0.6 points of 30.8%.
The run was void, since the generator lagged 259 ms at p99; an earlier one that lagged 11 s had 1.55 times the rate.

## On real trackers
One run, with 40,000 modelled viewers on 3 trackers and 6 shards. A firewall rule dropped one tracker's datagrams, and its two shards had new leaders 4.5 s later. A second tracker was then confined to one core beside 12 busy loops.
Its three shards left after 8, 13 and 19 s, and none returned in the remaining minute. No piece was late.

## 1M viewers on separate machines
[earlier-performance.md](earlier-performance.md#1m-viewers-on-separate-machines) has the two valid runs, at 5fc575b (seed 301) and f231841 (seed 303). In the first, a machine that needed 1.4 times the others' CPU
for an exchange inherited a shard, and its datagrams rose from 38,000 to 60,000 and, with retries, 84,000 a second, for 45 s. Successors by CPU cost and earlier moves were meant to end that.
They cut the expiries from 16,500 to 1,000 but not the list p99, on a set of machines that was slower from the start (p99 of 100 ms against 63 ms). The second run's cause was not traced.
A run between them was void: its first host was ready 6 s after the start time.

## The rules

The control leader polls every tracker twice a second, and applies these rules in order.

| Subject | Rule |
|---|---|
| Replicas | Three of each group, in as many `zone`s as possible; then equal counts. Two move at a time. A target that has made no progress for 90 s, or has had no contact after 20 s, is passed over for 3 minutes |
| A tracker whose disk is full, fails, or hangs for 10 s | Is not ready, and counts as down: it is given nothing, and its replicas are fenced and rebuilt |
| A tracker whose synced writes take longer than an election timeout | Logs that, and is given no leadership that another can take |
| A follower whose round trip to its leader exceeds an election timeout | Is given no leadership that another can take. Trackers that share a group ping each other once a second |
| A leader that cannot reach the target of a move | Hands over to a replica that can |
| A shard whose commits have been 1 s late for 8 s | Moves within 3 s more to a follower that has no slow disk and no late shard, and can carry it if its leader is overloaded. Its tracker is given no leadership for 2 minutes |
| A tracker that the control leader reaches, but that cannot fetch from it for 10 s | Is not ready, and loses its leaderships |
| A replica that keeps failing for `replacement_timeout_seconds` | Is rebuilt on another tracker |
| A member that the control leader has not reached for 10 s | The control group moves to a replica that reaches it and all the others. If there is none, the member's followers take over its shards |
| An added shard whose founder is down for 15 s | Starts with the other two |
| A tracker that gives no lists | Loses all its shards at once, if it has lacked the current map for 5 s, or has had no datagrams for 3 s while others have; with under 100 members that send them, for 13 s from servers that others hear. HTTPS exchanges do not count. The second kind is tried again after 2 minutes |
| A tracker that joins shards of 10,000 records or more | Is `warming up`, and given no leadership that another can take, while it compiles its code, for up to 7 s, or a replica catches up. Its first seconds as a leader count as neither overload nor isolation, unless almost no datagram arrives |
| Leaders | Equal counts, by moving the smallest shards, unless the target has a thread above 80%, [is starved](starved-trackers.md), or the move would overload one. Large shards move one every 5 s, and not for 20 s after an election or a tracker's start or stop |
| A replica that catches up | Gets snapshots and old entries at up to 25 MB/s from each tracker, or a quarter of that while its device drops packets |
| A shard with 5,000 exchanges a second | Its optional moves [wait for earlier ones, and for an overload to last](busy-moves.md) |
| An overloaded thread | After 5 of 10 s above 80% or paced, and 8 s after any election, loses a shard to a replica that is predicted to be 20 points lower. The tracker is tried again [when its speed has recovered](starved-trackers.md), from 30 s on, or else after 10 minutes. Each failed retry lengthens the wait |
| A stopping tracker | Hands its shards over so that the others' exchange rates are even, to the successors if that is nearly as good |
| A tracker's first 30 s as a leader | The cluster is not balanced meanwhile, if any tracker is busy |
| Successors | Each leader's is chosen every 15 s by exchange rate and by CPU time for each exchange, so that the loss of any tracker or zone loads the survivors evenly, and overloads no serving thread if possible. It is second in clients' routes |
