# Fewer exchanges, against the stability gate

## Problem
A viewer sends 0.23 datagrams a second, and the target is 0.13 at the same delivery cost and liveness slack. The profile of an exchange is flat, so that is also the way to 400,000 viewers a core.
**It was built, and lost: the rate can fall to 0.134, but an outage then raises it by more than the gate's factor of 1.5.**

## Design
"Send heartbeats every 10 s, or 20 s without slots" has it, ported to lease windows, and the next commit removes it. It needs no new message. The shard gives a source 10 s and another viewer 20 s, in equal steps that end at
the refresh. The interval stays short for a viewer on a server, with a claim, or near the end of its source's range, and for a source that has a viewer within two pieces. Servers get 4 s.

## What it gains and costs
`title-sample` in `sim`, 150 s on seed 1, before lease windows and return times. The rows from the third on also price a lead of under 8 pieces, which alone gained 0.003 datagrams.

| Intervals | Datagrams a viewer and second | Delivery cost | Live sources expired |
|---|---|---|---|
| Today's | 0.229 | 33.04% | 0 |
| Only viewers without slots, and servers | 0.199 | 33.20% | 0 |
| Sources too, at 7 s | 0.163 | 33.30% | 21 |
| At 10 s | 0.145 | 33.46% | 272 |
| Also with claims, turns or a server | 0.134 | 34.02% | 353 |

With return times, and all clients cut off for 20 s:

| Intervals; attempts without an answer | Datagrams | Send rate over normal | Expired in the 40 s before the cut |
|---|---|---|---|
| Today's | 0.229 | 1.49 | 3, from a bug that has been fixed |
| Only viewers without slots, and servers | 0.199 | **1.79** | 3 |
| Sources at 7 s | 0.166 | **2.00** | 26 |
| At 10 s | 0.150 | **2.48** | 20 |
| At 10 s; one at a return and two for a refresh | 0.150 | **1.62** | 19 |
| The longest intervals; the same | 0.138 | **1.65** | 12 |

## Why tuning cannot close it
A client cannot tell a lost datagram from a dead leader or an outage, so whatever it sends for the first two, everyone sends in the third. Those attempts do not shrink with the interval:

- A list p99 of 1 s in a failover needs a second attempt for each refresh. That is 0.045 a second, of the 0.065 that the gate allows above 0.13.
- With 0.2% of round trips lost, no expiry among 10M heartbeats needs three chances within a stamp's 15 s. Two more attempts for 65% of the viewers within 10 s are 0.13 a second.

A longer stamp does not help: promise 4, less 3 s for a reply and the drift, allows 16 s.

## Not built
| Idea | Verdict |
|---|---|
| The leader probes an overdue source | The next thing to try. A probe is evidence, so the source's attempts cost nothing in an outage. A NAT admits no probe from a successor, so a failover would still unlist about 0.1% of a shard's sources for seconds |
| A source tells its viewer what else it holds | It would free the viewers near the end of a range, which made 2% of the exchanges, but not their sources, which must report for the renewal. Expected to be the large step |
| Neighbours pass on that the shard answers | A neighbour has a newer acknowledgement within the slack only about half the time |
| One datagram for all of a server's shards | A server sends 6 a second for 7 to 25 shards, which is 4% of the load at 2M viewers, and 2% at 10M with 60 |
| Longer batches | Lists arrive in every batch, and their p99 is 30 to 50 ms already |

## The roofline
At 113,000 exchanges a second, three shards took 8 µs an exchange in system calls, 5.5 in cryptography and codecs, 8.5 in the shard and 8 in replication and collection, on all replicas. 400,000 viewers a core allow 19 µs at 0.13 datagrams
a second, and 11 at 0.23. So even the target rate would give about 230,000, since replication's share is mostly fixed.
