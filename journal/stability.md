# Stability: what clients send when trackers do not answer

## Problem
With 1M viewers, one tracker's power loss tripled the request rate and sent 90% of the bytes to servers, for good. On one machine, six real trackers
behind a packet limit of 1.2 times their load and 30,000 viewers, a cut of 10 s gave 5.61 times the normal rate, and 28.5 points more server share 30 s later.

The loop had four links. A timeout multiplied a request by five and sent it to followers. After 4 s, viewers also registered with fallback shards. A leader change
made every source exchange twice. Servers' heartbeats were lost with the rest, so lists became refusals. A refusal costs a packet too, so only senders can end it.
[pacing.md](pacing.md) has the tracker's half.

Unless a figure says "real", it is from `sim` with 30,000 viewers, one run on seed 1. For the 10 s cut, `sim` and real trackers gave 1.29 and 1.30.

## The arithmetic
A viewer normally sends 1.22 datagrams in 5 s, so the gate allows 1.83. That ruled out most designs on paper.

| Design | Why not |
|---|---|
| One quick retransmission for everything | Every client then sends 2 in the first 4.4 s of an outage: 1.64 times |
| A token bucket that fills with time | All buckets are full when an outage starts. A join needs a burst of 3, and the gate allows less than 1 |
| Retransmit no heartbeat | The echo is one interval old, so two lost datagrams expire a source: about 280 times in `peak`, at 0.1% loss |

So there are two kinds of datagram. A **scheduled** one is free, and takes the place of the lost one 3.2 s later. An **early** one takes a token that only an acknowledgement replaces.
To fit four attempts into a stamp's 15 s, a source advances its echo by the time for which it held the stamp, as RTP's receiver reports do. That needs no new field, and lets a paced source stay listed.

## Each mechanism's own gain
One mechanism was switched off at a time, in the build of "Rematch viewers sooner after an outage". Rise is that of the server share from 30 s after the fault, in points.

| Cut of 10 s under the packet limit | Send rate over normal | Rise | Lists refused |
|---|---|---|---|
| Everything on | 1.29 | 1.0 | 0 |
| No budget: every timeout is repeated at once, without the release's backoff | 10.3 | 1.2 | 0 |
| Fallback after 3 s of silence | 2.26 | 2.1 | 0.75% |
| Both off | 19.9 | 3.2 | 0.47% |
| Echo not advanced | 1.46 | 1.6 | 0.72% |

| Three trackers and shards: a kill, and later a planned move back | Send rate | List p99 in the worst 5 s | Live sources expired |
|---|---|---|---|
| The release's clients, with elections of 0.6 to 1.2 s | 2.06 | 647 ms | 0 |
| Everything on, with elections of 0.3 to 0.6 s | 1.37 (the kill alone: 1.13 at 9,000 viewers) | 148 ms | 3 |
| No inherited stamps | 1.63 | 4,735 ms | 3 |
| No holding during the election | 1.37 | 3,487 ms | 2 |
| Echo not advanced | 1.37 | 139 ms | 382 |

The three expiries led to [a change of the attempts' order](#expiries). Listing overdue servers gained nothing measurable in a cut of 60 s (544 against 583 refusals for no source), because
there all are lost together. It is for partial loss: `ServerAgentTest` keeps a server registered while two thirds of its datagrams are dropped.

## When tokens are lost
The budget must be empty in an outage, and not on a lossy path. The second setting is `fault-base` with 5% loss each way, for 1,200 s.

| Rule | Direct pieces in 30 s, of about 1,400 | Send rate in a 10 s cut |
|---|---|---|
| The release | 0.8 | 5.6 (real) |
| 6 tokens; each of the first two timeouts costs 3 | 17 to 31, in `ClientFaultTest` | 1.29 |
| 8 tokens, three timeouts | 9.4 | Not run |
| 10 tokens | 10 to 18, in that test | 1.59, from hints followed at the recovery |
| 5 tokens, forfeited after 2.5 s of silence | 2.2 to 4.1 | 1.34 |
| The same after 5 s | 2.3 | 1.33 |
| **After 2.5 s, or 15 s on a path with two recent isolated losses** | 1.7 | 1.36 (real) |

"Charge timeouts to the send budget" has a short form of the losing rule, and the next commit removes it. Forfeiting after 5 s left 0.6 to 2.5% of the needs unanswered at three
times a packet limit, against 0.1 to 0.7%. A link that has just seen a loss under a live leader repeats there first, which saved 4.5% of the datagrams on that path.

Silence was first measured per link. A real run then lost every quorum for 30 s by accident, and peaked at 1.77: `NO_QUORUM` is no timeout, and a fallback's new link had no silence,
so each move spent five tokens. It is now the client's.

## A leader change without an extra exchange
A successor needs three things to accept an offer under its predecessor's stamp.

| Need | Options | Choice |
|---|---|---|
| The stamp's age | Logged times fail: a paused follower applies old entries as if they were new. A server's echo of both leaders would bridge the clocks, but trusts servers. Followers' readings in the log need a boot id and a new record | Each follower asks the leader for its clock twice a second, and keeps the answer in memory. A reading then cannot outlive its clock |
| The offer's order | Log every budget; or log reductions in a new record | A source renumbers its holdings when it lowers an offer. That number is logged already, so no format changed |
| The address cookie | Log the key; or pass it with the reading | Derived from the key ring |

`model/liveness.pml` and `model/slots.pml` fail without each rule. A replica whose leader is silent holds an exchange instead of naming the dead leader, so a client sends two datagrams and has its
list as soon as the successor has loaded the shard. A planned move at first cost each client a redirect and an immediate resend, which is the 1.37 above. A routine
heartbeat now leaves the hint to its next scheduled datagram: 1.12, with a list p99 of 49 to 91 ms in that window (9,000 viewers).

## Expiries
With the order leader, successor, leader, third replica, a dead successor left two attempts at the leader, and the fourth came after the stamp's end for intervals above 4.5 s. The spacing
is now at most 3.2 s, and the attempts after the successor's go to the leader. The same run then expired none.

## Fallback
| Two trackers down for 100 s | Send rate | Rise |
|---|---|---|
| Of three, searching one fallback after another (9,000 viewers) | 1.53 | 11.1 |
| The same, waiting at home when a fallback is down too | 1.42 | 3.3 |
| Of six, with both links at full rate during the return (9,000 viewers) | 1.47 | 1.2 |
| The same, with the draining link at half rate | 1.38 | 1.3 |

Peers serve on a fallback only about 60 s after the fault, because their slots stay reserved for the dead shard for 47 s.

## The minute after an outage
After a cut of 60 s, the rise was 2.4 with the new clients and 2.5 with the old, so it was not the protocol's. All viewers are matched at once, before most peers are back. A lease has no price
until its first refresh, so nobody can claim it for 20 s. And all viewers of contended peers fill their buffers together, so none takes turns.

| Change, without a packet limit | Rise |
|---|---|
| None, with a shorter warm-up | 2.1 |
| One refresh within 8 s | 1.8 |
| Three refreshes, within 6 s each | 1.7 |
| A price for each lease at its grant ("Price a lease at its grant", then removed) | 1.8 |
| **Refreshes for 10 to 30 s, and a first fill that ends at a random level**, with the full warm-up | 2.4 to 1.7 |

Switched off one at a time under the packet limit, the refreshes gained 0.4 and the random fill nothing measurable; applied to every fill, it had gained 0.3 and cost 0.4 points of delivery cost.

## Result
Six real trackers with 12 shards behind an nftables packet limit, and 30,000 viewers with modelled transfers, on 8 to 10 vCPUs at fe2aa7d. Seeds 1 to 3; no run had a violation or was void.

| Fault | Send rate over normal (limit 1.5) | Rise (limit 2) |
|---|---|---|
| Clients cut off for 10 s, at 33d20ae (seed 1) | 5.61 | 28.5 |
| Clients cut off for 10 s | 1.36, 1.36, 1.36 | 0.97, 0.66, 0.51 |
| Clients cut off for 60 s | 1.32, 1.32, 1.32 | 1.83, 1.62, 1.68; at 9e6aca4, 1.81, 1.66, 1.74 |
| A tracker killed for 10 s | 1.05, 1.06, 1.06 | 0.71, 0.78, 0.46 |

In `sim` at scale 0.02, the first version of these clients changed the delivery cost of `steady` from 69.27% to 69.28%, and of `peak` from 67.39% to 67.43%. At 9e6aca4, `peak` on three trackers and shards
met the gate and expired no source; its list p99 was 295 ms in the kill's 5 s and 1,079 ms in the pause's. A real run of it at scale 0.12 on one machine of 8 vCPUs was void from generator lag, and missed the gate.

## Wrong guesses
- A short retry schedule was expected to be what lossy paths miss. With unlimited tokens and the same schedule, direct pieces fell from 9.4 to 1.1.
- The retry flag was meant to show only a packet limit. It was also set after every failover and every outage, and trackers then refused up to 5.8% of the lists as overloaded. It now needs a
  loss at the same tracker. Omitting it after 10 s of silence also hid heavy overload, so the tracker discounts an outage instead.
- Not repeating anything under a pace looked free. It lowered the reported loss, so a lossy network stayed paced.
- Refreshes were meant to be repeated as slowly as heartbeats. They count in the list p99, and one repetition at the successor is affordable because they are a fifth of the exchanges.

## Left
- When every shard loses its quorum for 100 s, the recovery misses the gate: 1.51 times the rate, and a rise of 3.2 (three trackers, 9,000 viewers).
- A link that has lost a datagram in its last 8 exchanges asks a dead leader twice. In one of three seeds of the kill, those were over 1% of a window's lists, and the p99 was 3.2 s. A memory of 2,
  or one that needs two losses, gave 151 ms, but left about 1.0% of the needs unanswered at three times a packet limit, against 0.7% and a limit of 1%. Neither was kept.
- A refresh that is lost twice waits 6 s, so a tracker that drops a fifth of its datagrams shows a list p99 of seconds, although the viewers' lists stay valid.
- `peak` at scale 0.25 on three shards misses every target ([figures](earlier-performance.md#a-failover-on-three-trackers), at 9a52084). The storm is gone, but a shard of 200,000 viewers is near its thread's capacity,
  so it paces and refuses joins for 20 s after the kill, and again when leaders move back. That cause is inferred from the refusals, not traced. Viewers a core fell by 5 and 11%; the split of `Member`, the grant check,
  the standby and the pacer were not measured apart.
- The end of an outage was detected only by an answered repair, so a viewer whose heartbeat came first asked for no rankings. Counting any list after 15 s of silence made `OverloadTest` miss its 1% (1.2%), and adding the pace
  to that silence expired a server there. A list after 30 s, when every lease has expired, passes. That test's packet-limit case has no margin: five small changes of the clients have broken it.
