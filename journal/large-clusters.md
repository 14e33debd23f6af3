# The control plane of 30 trackers, and moves after a failure

## Work that grew with the square
10M viewers need 30 trackers, 60 shards and 15,000 servers. The counts below are computed from the code, not measured.

| Part | Before | Now |
|---|---|---|
| The registry of servers | The control leader parsed every server from every tracker each 5 s: 450,000 records, on the threads that also complete pings | From three trackers, on the caller's thread |
| A scrape of `/metrics` | Parsed every stored server and follower. Scrapes took about 0.2 of 7.7 cores with 2M viewers on six machines | The fleet's figures last 2 ms for each server, up to 15 s. Followers are read only if there is a withdrawal |
| Announcements | 1,740 a second | 970, and a silent member no longer delays a round |
| Pings | 870 a second | At most 400: the members that share a group, and one other in turn |
| Clock probes | 450 a second | 30. All members are asked only if one of two disagrees or is silent |
| The routing table | Built ten times a second on each tracker | Built when the layout or a leader changes |
| Large maps | Already flow down a [tree](map-distribution.md) | |

**30 real trackers with 60 shards** ran on four shared cores, with 200 MB heaps and only the first compiler. They founded a cluster and took a map within 170 s, before and after.
Both builds saturated the cores, so there is no figure for the gain. The new one used 3.6 cores: 1.2 in Raft's event loops, 0.8 in control requests, and 0.1 in the controller.

| Left | Why |
|---|---|
| Announcing only to a member's peers | A resumed process that has been replaced announces its old address, and only the replacement's next announcement undoes that. An idle connection would also send as many keepalives |
| Servers' exchanges with every shard: 225,000 a second, a fifth of the viewers', against 4% at 2M | That alone leaves 86% of the viewers a core, where 80% are required. An interval of 5.5 s would give 90%, and delay budgets in a crowd. One exchange for each tracker needs a new protocol |
| `status` merges every tracker's servers, about 75 MB of JSON | It sums their leases. A tracker that misses the timeout of 1 s is left out of those sums |

## Moves after a restart
With 2M viewers on six machines, a restarted tracker got a shard, lost it 5 s later, and led nothing for 125 s while others were saturated.

| Change | Evidence |
|---|---|
| **For its first 10 s, a leader is isolated only below a tenth of the usual threshold** | The cause. Its clients come by way of the former leader, and with hints they come slowly. Three seconds below 0.02 datagrams a member meant isolation, which lasts 2 minutes. Three real trackers showed the same |
| A tracker gets no shard while one of its replicas catches up | It was still receiving two groups |
| Its first 20 s as a leader count as no overload | My first guess for the cause, and wrong: its thread was at most 75% busy. Kept, because an overload bars a tracker for 10 minutes; only a unit test shows it |
| No swap for 2 minutes after any tracker is saturated, late or isolated | Two swaps ran during the overload, and one failed half-way |
| A shard moves for its load at most once in 5 minutes (e36a5da33, removed in "Remove the interval between a shard's moves") | One shard had moved nine times. It was not hot but on slow machines, where this would have kept it |

**Catch-up is limited to 25 MB/s for each sender**, snapshots and old entries together. Leaders had sent 100 to 136 MB/s for 3 to 5 s, their devices dropped packets, and list p99 reached 3.3 s.
I first declined a limit, because means over 10 s showed only 11 MB/s. The cost is a longer rebuild on a fast network. Only unit tests have run with it so far.

## Restarts and a kill at half load
`load/restart_at_half_load`: three real trackers on one core each, six shards and 20,000 modelled viewers, on a busy machine. One run each.
An agent adds 0.3 to 0.4 ms to each request, also to redirects and to the warm-up, which then completed no list. Two survivors are 75% busy before the compiler takes its share, which is above the sizing rule.

| Fault | Expired live sources | Server share | List p99, worst 5 s |
|---|---|---|---|
| Rolling restart, waiting for `status` to exit with 0 | 13 | 8.9% to 9.7% | 26 s |
| Also waiting for the rebalancing, and with the fix of isolation | 2 | 7.8% to 6.9% | 23 s |
| A kill; each survivor had one more shard within 0.4 s | 0 | | 1.1 s at the kill, and 11 s in the last window |

**The targets of no expiry and of 1 s are missed here.** The long waits are probably joins that the survivors refused. The runbook now waits for the rebalancing, so that a cold tracker gets its shards one at a time instead of three at once.

## Servers that start together
In [run 6](where-the-time-goes.md#runs), 15,000 servers registered with 60 cold shards at once: 900,000 registrations of several datagrams each. The 36,000 of 2M viewers take two seconds.
A server now registers with 12 shards at once, starting at a random one, and with one more every 200 to 400 ms. Nothing changes up to 12 shards. A window of unanswered registrations was rejected on paper: it would keep the shards saturated until the last.

Both builds then ran once on the same 30 trackers of 8 vCPUs, with those servers and 100,000 viewers on ten generators (2641a1158, seed 612):

| | All at once | Spread |
|---|---|---|
| Exchanges a second, in the busiest 4 s | 611,000 | 468,000 |
| Mean commit in the worst 4 s: the median tracker; the slowest | 331; 1,032 ms | 64; 1,311 ms |
| Datagrams that trackers discarded | 154,000 | 385,000 |
| Until 90% of the slots were offered | 28 s | 36 s |
| Mean vCPUs stolen from a tracker meanwhile | 1.1 | 1.4 |

**The gain is not proved.** Most trackers stayed fast, but the slowest did not, and both builds recovered. Ten generators also sent only a third of run 6's burst, and there was no wave of 10M joins.
The change stays because it bounds the burst that any number of machines can send. A server with 60 shards starts 10 to 19 s later for it.
