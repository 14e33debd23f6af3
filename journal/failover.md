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
[backoff](admission.md). [docs/scale.md](../docs/scale.md) has power losses at full size.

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
