# One capacity rule for moves and successors

## Problem
Overloaded trackers passed shards to each other, a starved tracker got the largest shard back, and after a zone's loss one survivor had twice the load of another ([K27](bugs/K27.md)).
The planners' model showed none of this, so I looked for what it left out. Each row failed in `LoadPlacementTest` or `ZoneTest` once the model had it. No run on real trackers has confirmed that these were the causes there.

| The model lacked | What real planners did | Change |
|---|---|---|
| Late commits as a symptom of load | A leader with late commits lost its shard to any follower, however loaded | A saturated leader keeps it unless a follower can carry it. A drain or a stop still moves it |
| Load on the target's other threads | Balancing looked only at the thread that the shard would get, which is idle even on an overloaded tracker | A tracker with a thread above 80% is no target |
| Shards of different sizes | Balancing moved the lowest shard id, which the hash makes the largest | It moves the smallest |
| Seven serving threads; it had one | Successors preferred an idle thread to an even load. With 6 trackers and 12 shards, a survivor got 4 shards instead of 3 | Removed |
| A burst that has passed | A tracker that had been overloaded was no successor for 10 minutes, so the others took its part | Removed |

The last two filters stood for one question, whether the follower could carry the shard. Successors now ask the same function as balancing does, with a limit of 80% in place of 60%.
At 60%, two shards of 30% on one thread made a successor change with the noise.

Two more faults came from reading.

- A leader whose replies were late reported no exchanges, so that it would count as isolated. Its remembered cost for an exchange was then 0, which means "never overloaded". Only its datagram rate is hidden now.
- While a tracker paces, its utilization is the demand and its rate the capacity. Their ratio overstated its cost, and the rate understated the shard. Costs are now capped at a utilization of 1, and moves use the demand.

## On real trackers
Six trackers in three zones, 12 shards and 20,000 modelled viewers, on one machine. One tracker was killed and restarted, and 70 s later a zone was killed. In a first run two shards lost their quorum: the lab had not given its trackers the scenario's zones.
In the second, the zone's four shards went to four different survivors within 0.1 s of each other. List p99 was at most 275 ms, and no source expired. After the single tracker's loss it was 3.2 s, and 9 peers expired; see [leader-attribution.md](leader-attribution.md#reaching-the-successor).

## Not changed
| Idea | Why not |
|---|---|
| Remember a tracker's capacity, as a rate, instead of its cost | It cannot tell two shards on one thread from a slow machine |
| Remember an overload from a single sample, for a tracker that loses its shards in an election | A pause of the process would keep it without shards for 10 minutes |
| More shards, so that a tracker's loss spreads over all five survivors | A zone's loss raises each survivor by half with any number of shards, and a tracker's loss with two shards each does no more. The sizing must cover that anyway, and every server reports to each shard |
