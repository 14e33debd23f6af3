# Moves that saturate a network

## Problem
[Run 10](where-the-time-goes.md#runs) of `zone-faults` with 2M viewers refused 3.5% of list requests, but not because of its faults. The tracker's power loss gave a list p99 of 0.8 s and expired 2 live sources.
The first overload came before any fault, and the second began with the tracker's restart. The run had 28 planned moves, where the restarts need about six.

A tracker's tunnel carries three shards (65,000 exchanges a second) at 85% of its one thread. Beyond about 75,000, it queues requests for 1 to 6 s where the tracker cannot see them.
Clients then send each exchange two or three times, so the overload lasts until a pace has reached them all, 20 to 40 s later. The planners predicted only the threads' load, and crossed that limit in four ways.

| Step | Seen in | Change |
|---|---|---|
| Steal put a thread above 80% for five seconds, and its shard went to a tracker that had three | Run 10, 4 s | A move for load gives no tracker more than 1.5 times the mean count, unless its source has more. If it makes the counts uneven, the overload must have lasted 20 s, or pace viewers |
| A former leader redirects every client of the shard, 17,000 a second for 10 to 20 s. A chain of moves gave it another shard meanwhile, 5 s apart | Run 10, 9 s and 165 to 208 s | Neither side of a move is a target for 20 s, and the last move of a chain goes first |
| A catch-up added 15 MB/s to a leader of three shards | Run 10, 157 s | The catch-up runs at a quarter of its rate for 5 s after the device drops 0.5% of its packets |
| Six seconds of steal left a packet limit at the current rate. The tracker then counted as fully used, lost both shards after the steal had ended, and got none back | Run 12, 30 s | A limit that the send throttle caused is forgotten if the loss ends without a pace. Otherwise it is probed every 5 s, not every 50 s |

The first two, in `BusyMoveFilter`, apply only to optional moves of shards with 5,000 exchanges a second or more. Drains and moves off a failing leader do not wait.
The cost is that a restarted tracker gets one shard in 20 s, and that a slow machine keeps its shards for up to 20 s longer. That includes a thread that is saturated but paces nobody, whose shard moved after 5 s before. [Later](starved-trackers.md), the wait was limited to threads that refuse no join, and to packet limits.

## Results
The machines' steal differs more between runs than any of these changes could, so **no gain of one change can be stated**. Runs 10 and 12 until the clients' cut, at 220 s:

| | Run 10, before | Run 12, with the first three changes and the clients' fixes for slow replies |
|---|---|---|
| Mean vCPUs stolen from each tracker, in the whole run | 0.5 to 1.8 | 0.3 to 1.7 |
| Planned moves | 13 | 4 |
| Refused list requests | 47,000 | 8,500 |
| Expired live sources | 224,000 | 140 |
| List p99 in the worst 5 s | 28 s | 0.8 s |

**That did not hold in run 16**, which had all four changes: 15 moves in all, but the tracker's loss came when steal had already emptied another one, and gave a list p99 of 33 s.

The fourth change in `sim`, `scenarios/send-limit.yaml` with seeds 1 to 3. It has a constant limit, so it shows only the cost, all of which comes from the faster probing:

| Limit | Peer expiries from 30 s after the cut, before | After | Send rate over normal, before | After |
|---|---|---|---|---|
| 1.55 | 44, 2, 39 | The same | 2.5, 2.9, 2.4 | The same |
| 1.2 | 174, 125, 198 | 213, 129, 236 | 2.7, 3.2, 2.8 | 2.8, 3.2, 2.8 |
| 0.95 | 871, 636, 1,280 | 1,127, 640, 1,487 | 2.3, 2.7, 2.3 | 2.6, 2.7, 2.5 |

I accepted that. A limit now doubles in about 30 s instead of up to 270 s, and in run 6 trackers had paced viewers for minutes with threads that were 16% busy.

## Wrong guesses
- **That run 7 showed a regression.** The commit of the good run 3 was worse than the release on run 10's machines: 6.2% refused, and 35 moves.
- **That a test of steal selects good machines.** One with four busy loops showed 0 to 0.2 vCPUs on machines that then lost 3, because steal comes with wake-ups. One with short sleeps does rank them, but only for a few minutes: the six best of 28 later lost up to 4.7.
- **That the generators cause the steal.** It correlated between only a few pairs of the 30 machines, so other tenants do.
- **That a thread at 95% needs its move at once.** A packet limit that has just been measured puts every thread at 100%.

## Not tried
- A tracker cannot see the tunnel's queue, but the age of its clients' echoes could show it, and start the pace seconds earlier.
- After a zone's loss, successors that were chosen by CPU cost gave one tracker five shards in run 12, while the others were slow. An equal split would have overloaded those instead.
