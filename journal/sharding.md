# Sharding: by title, with hot titles split by location

## Problem
Two million viewers send 500,000 exchanges a second, more than one thread can answer. A shard can only match a viewer with
peers that it knows, so the way viewers are divided decides how many bytes fall back to servers. And a premiere brings
200,000 viewers to one title within a minute.

## Options
The figures are from a static snapshot model made before any code: 2M viewers, 40,000 titles, Zipf 1.0, each viewer takes one
slot of one peer that holds its next six pieces. No time, churn or bandwidth; one seed.

| Division | Bytes from servers | From peers in other ISPs | Remark |
|---|---|---|---|
| None (one tracker) | 8.0% | 27.4% | Does not fit one thread |
| By location, 24 regions | 30.6% | 9.2% | Most titles have no second viewer in a region |
| By title | 8.0% | 27.4% | The top title alone is 179,000 viewers, and a premiere melts its shard |
| **By title, split by location above 20,000 viewers** | **8.0%** | **27.4%** | Chosen |

A swarm that is large enough to need splitting has enough peers in every large ISP, so splitting it loses nothing.

## Decisions that followed
- **Any shard can host any swarm.** Servers register with every shard. A split, a merge, an added shard and a lost quorum are
  then one operation, "the viewer talks to another shard", with no transaction between shards.
- **Home shard by rendezvous hash.** `title % shardCount` would move nearly every swarm when a shard is added. Jump hash moves
  as few as rendezvous does, but gives no fallback order; rendezvous gives both from one function. It costs one hash a shard, and
  is evaluated only at a join or a refresh.
- **Viewers never see the split table.** Only the tracker knows a viewer's location, so it redirects. The price is one more round
  trip for joins to split titles. A redirected viewer sets a flag that forbids a second redirect, because two trackers with
  different routing or map versions could otherwise bounce it for ever.
- **Partitions are ranges of a locality key,** whose bits follow the cost hierarchy. ALTO maps do not say which ISP or metro a PID
  belongs to; a boundary is put where two neighbouring sampled keys share the shortest prefix, which is between ISPs if
  possible. The key ends in a hash of the peer id, so that one oversized group can be divided too.
- **Split on the predicted size** (size plus 60 s of the current join rate). Waiting until a premiere is large means moving tens
  of thousands of playing viewers, each with a slot tied up in the old shard.
- **Playing viewers move at their next refresh,** not at once: that spreads the move over 20 s.

## Uneven shards at 2M viewers
On six real trackers with 12 shards, some serving threads were 80 to 96% busy while most were at 40%, and shard 5 moved nine times. **Wrong guess: that shard 5 had a hot title.** It had about 1.05 times the mean viewers,
and was busy on the two slowest machines and after each move. Each thread's busy time and each shard's viewers showed two other causes.

| Cause | Evidence | Change |
|---|---|---|
| Shards *s* and *s* + 7 use one thread, and one tracker led both | Shards 2 and 9: 80 to 96% for 95 s before any fault, with six threads idle. After a zone's loss, 0 and 7: 70 to 81% | A tracker hosts no two shards of one thread, so no election can join them. New shards are placed in the order of their threads, and a repair prefers such a host |
| Hashing spreads the titles just below the split limit unevenly, and partitions go where the load is low at their time | Shard 11 had 205,000 viewers, 1.39 times the mean | `ShardBalancer` moves whole titles, as splits with one partition |

A cluster that was founded earlier keeps its replicas, and three trackers with over seven shards cannot avoid a shared thread. Moves for load remain their remedy.

The largest shard over the mean, for a Zipf catalogue with 150,000 viewers a shard, the real planner and 2% of noise (the model of `ShardBalancerTest`):

| Shards | 6 | 12 | 24 | 60 |
|---|---|---|---|---|
| Splits only | 1.21 | 1.17 | 1.27 | 1.32 |
| With moves; titles moved | 1.10; 1 | 1.08; 3 | 1.09; 3 | 1.10; 6 |

| Rejected on paper | Why |
|---|---|
| A lower split limit | Smaller swarms lose near peers for good. A moved title stays whole |
| As many threads as shards | Each thread has a port, so operators would have to open more |
| Avoiding shared threads by moves of leaders | Every election can undo it, and each move costs a takeover |

A new leader understates its viewers by up to 40% for 20 s, so the balancer uses each shard's extremes over 30 s. That error also lowers the split limit, and can split a title that is just below it.

**Cost.** Cached copies follow a moved title only at their holders' next exchange, within 4 minutes. In `sim`, with `homes` reduced to 8,000 viewers and 400 titles and the size threshold lowered, ten titles moved, with about a sixth of the viewers.
Over those 4 minutes the delivery cost rose from 29.1 to 29.9%, and the datagrams by 3.5% (one seed). At 2M about 2.5% of the viewers move, which would be 0.1 points for some minutes; that was not run. Shards under 100,000 viewers are left alone.

## Splits, moves and a shard's state

Titles are assigned to shards by rendezvous hashing, which also orders each title's fallback shards. A title that is, or within a
minute will be, more than a quarter of a mean shard (and at least 5,000 viewers) is split along ISP and metro lines, and is merged
2 minutes after it has cooled. With a partition on every shard, it is divided anew if they stay uneven.
A shard whose [demand](demand-balancing.md) stays 10% above the mean for 20 s, and that is large or nearly full, passes titles or partitions to the smallest.
Every server registers with every shard, so any shard can host any swarm, and no
[guarantee](../docs/guarantees.md) depends on routing.

Every replica of a shard holds a key-value table of holdings, leases and the map version. The leader fills its working state from
that table when its term starts, and drops it when the term ends. There, a member or a lease is the index of a row in an int array, and each column belongs to one class (`MemberLayout`).
Replicas hold exchanges during an election, and read their leader's clock twice a second,
so a successor can date its stamps and needs no extra exchange. Clients [bound their own load](../docs/protocol.md#sending), whatever trackers do.

Heartbeats are not logged, so a new leader does not know when a source was last heard. Instead, each source's record names the retention epoch in which
the source was last acknowledged, and the leaders log how long the current epoch has lasted on their monotonic clocks. Once it has lasted 330 s, the records of earlier epochs
are removed, and the next election starts a new epoch.

A serving thread reads its port every 20 ms, or every 36 ms under a moderate load.
