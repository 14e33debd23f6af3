# A stable failover

## Problem
After a power loss at 2M viewers, the two survivors exchanged leadership for 20 s ([scale.md](scale.md)). Each new term costs a shard load and an echo from
every source, and that work causes the next collector pause.

It reproduces on one 8-vCPU VM with three trackers, six shards and 20,000 viewers. One tracker is killed, and the other two then get SIGSTOP in turn every
5 s: twice for 0.7 s, twice for 0.9 s and twice for 0.6 s. Trackers and datagrams are real, and transfers are modelled.

| | cadfbfa | 971efc4 |
|---|---|---|
| New terms of the seven groups, in two runs | 50, 50 | 2, 2 (the first at a build between the two) |
| "Majority of the group dies" | 36 | 0 |
| Longest shard gap | 1,527 ms | 971 ms, for a pause of 900 ms |
| Datagrams a second in the worst 10 s, against 6,600 | 17,150 | 9,660 |
| List requests refused | 0.8% | 0.006% |

The two new terms replace the killed leader. The changes below were measured only together, and the datagram row also includes the clients'
[backoff](admission.md). [release-results.md](release-results.md#2m-viewers) has power losses at full size.

## Causes and changes
| Cause | Change |
|---|---|
| JRaft's leader steps down after 0.9 timeouts without a quorum. If its only follower is paused, nobody else can lead | It waits 6 timeouts. JRaft uses that lease otherwise only for lease reads, which Sowatch does not make |
| A follower that resumes runs its election timer before it reads the waiting heartbeats, and JRaft lets a leader grant that pre-vote | A leader grants none |
| A paused leader of a complete group is deposed after one timeout | A follower first connects to the leader's port. The kernel accepts for a paused process, and not for a dead or unreachable one. If it accepts, the follower waits for 2 timeouts |
| With that wait, one split vote would exceed 1.5 s | Of two concurrent pre-votes with equal logs, the lower id proceeds, and a replica that allows a pre-vote defers its own. The timer's jitter is halved |
| The controller measured a shard by its viewers, of which a new leader has counted none. So it took a shard that had just been elected for idle, and moved it again at once | It uses the member count, skips a shard without a sample, and balances no large shard for 20 s after an election or a change of the reachable nodes. Draining does not wait |
| Founders took consecutive triples, so with a count divisible by 3 a tracker shared shards with two others | A replica goes to the node with the fewest replicas, then the fewest shards in common. With 24 or 48 trackers, each shares shards with at least 6 others |

`PreVoteFilter` only drops messages, so it cannot affect Raft's safety.

## Options that were not built
- **An election timeout of 1 s.** It tolerates the same pauses, but adds 0.5 s to the failover after a crash or a power loss, which leaves too little for a shard load.
- **A longer timeout only after an election.** A load pauses the new leader, and the followers of its other groups have seen no election.

## Operations under load
At 971efc4, with 19,850 viewers on `steady` and all processes on one 8-vCPU VM, a script restarted three trackers in turn (6 to 8 s each), added a fourth (balanced
28 s after it was ready) and removed the first (15 s). 0 of 946,240 pieces were late, 0.008% of list requests were refused, no shard was silent for 500 ms, and the checker
found no violation. List p99 was 651 ms. One run.

## Costs
- A leader that is paused for good is replaced after 1 s, not 0.5 s. So is one behind a TCP proxy.
- An isolated leader keeps its role for 3 s. It used to answer `OVERLOADED` once commits were 1 s late, which would now hold its clients, so it answers
  `NOT_LEADER` when nothing has committed for 1 s. A leader that can send but not receive does not keep its followers for those 3 s; see below.
- A tracker that is added or restarted gets its first large shard to lead after 20 s.

## A leader that can send but not receive
I expected its heartbeats to hold the followers until it stepped down, after 3 s. They do not: without acknowledgements TCP stops sending new data, and the followers' probe of its port fails.

Three trackers ran in network namespaces behind a router namespace, with 1,991 modelled viewers, all on 2 vCPUs, at 5bd4469. A blackhole rule on the router dropped
what was sent to shard 0's leader for 5 s: six times from the other trackers only, and twice from clients too.

| Measure | Result |
|---|---|
| From the rule to a new leader | 0.78 to 1.12 s |
| Gaps in acknowledgements, all shards | 17; median 903 ms, longest 1,151 ms |
| Late pieces, violations | 0 of 65,221; 0 |

So nothing was changed. A TCP proxy between trackers would acknowledge for the leader, and was not measured. In a run without clients, the controller moved the idle shard back
as soon as the partition healed. The former leader could not yet win, probably because its connections were still being reopened, which cost 0.55 s and two terms.

## Wrong guess
Greedy placement was expected to give each of 24 trackers at least 8 of 12 possible neighbours. The last triple of each round is forced, and some get 7.

## A faster failover
The gap after a kill was 1.1 s, which alone exceeds a list p99 of 1 s. All figures here come from real processes on a machine that other jobs kept saturated.

| Change | Its own gain |
|---|---|
| Probe the leader's port after 0.4 timeouts of silence, repeat the probe, and start the election from our own timer | `replication/benchmark failover 12 3`, three alternating runs: from SIGKILL to a new leader, 540 to 693 ms before and 284 to 646 ms after (medians 590 and 420). SIGSTOP stays at 1.02 to 1.12 s |
| The successor keeps members and leases as objects (`ShardStandby`) | Building a shard of 167,000 viewers in a loop: 130 to 330 ms before, 4 to 17 ms after, and 70 ms as a JVM's first. In trackers, 127 and 266 ms for 126,000 records before, and 21 to 57 ms for 109,000 to 174,000 after. It costs the successor 0.75 µs an exchange |
| Before a transfer, the target becomes a standby and the leader drains its batches | No reply is dropped. Not timed by itself |
| A process that has never led runs 40,000 synthetic exchanges first (`JitWarmUp`), and a successor opens its connections in advance | Those exchanges cost 34 to 39 µs each, and the next 40,000 cost 15 to 19. No gain showed in list latency at 33,000 viewers a shard (below). It is kept for shards of 83,000, which would take three quarters of a cold thread |

List p99 in the worst 5 s, with 100,000 modelled viewers on 3 trackers and 3 shards, and the clients' and runtime's changes too:

| Event | Runs |
|---|---|
| SIGKILL of a leader | 137, 236 and 269 ms |
| A planned move between running trackers | 74 and 77 ms, against 27 to 31 without an event |
| A planned move to a tracker that started 25 s earlier | 531 and 126 ms without the warm-up, 193 ms with it. **This misses 100 ms** |

Three more runs, one of them with 240,000 viewers, were void because the generator lagged.

I expected 220 ms after SIGKILL. The port keeps accepting until the kernel has freed the process's memory, which probably explains the rest: with one probe only, such a leader would count as paused for 1 s.
A follower could also react to the closing of its connection, but that comes no earlier than the refusal, so it was not built. A shorter election timeout was not tried: JRaft also uses it for the vote,
which must outlast two syncs.

Wrong guess: the first standby still set each member's time and scheduled each expiry when the term started. That pass took 90 to 200 ms, as long as building the objects, because every step missed the cache.
Times are now set on first use, and 1,000 members are scheduled in each tick.
